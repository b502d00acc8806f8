# 4921: The council names the release

## The problem

One stolen release key and one gateway put code on every relay that updates itself (bug 4373), and a portal could hide a release from its clients ([4374](bugs/4374-a-withheld-release.md)). The threat model admitted both, and [3050](3050-updates-through-the-network.md) had named the way.

## Who else must agree

| option | against | |
|---|---|---|
| Two release keys | Does nothing about hiding, or a build for one person. Both usually lie with one publisher | no |
| Members sign the head, outside the ledger | A second way to collect a threshold's votes. Servers can still hide it, or offer an earlier one | no |
| **The roster has the version and the index's hash** | An amendment for each release, of the 4,096 in a network's life | **yes** |

None but the last was built. Rosters already reach every client, relay and server, and stay readable to programs that are too old. The publisher's signature is still needed, so the council alone cannot install code either.

## Where it goes

A new field would be lost when a server of revision 4 reads a network file, and with it the roster's hash. So it is text in the extension, which every revision keeps. That revision reads an absent `Whole`, or two lists, from whatever follows, and drops its lifelines if those do not parse. So the text begins with three zeros.
No block does anything new, and an amendment or a restore carries it on unasked. A member of revision 4 stops at it, as at any extension that it does not know.

Each `Way` carries what its owner's roster names, so clients, relays, servers and the `update` command share one check. A file has no such word.

**A relay has no rosters of its own.** It gets them from its portal at each start, and that is the party which offers the release. So it saves the newest naming that it has seen.

## What is left

**A network that had named no release was not protected** at first. Three ways to make that the default were weighed:

- A first roster that says "none yet". Every machine of an inventory founds the network by itself, so its name would then depend on which release ran there.
- Programs that take nothing unnamed. Operators who follow the old guide would publish, raise `--min-revision`, and strand their users.
- Only `--auto-update` takes nothing unnamed. Relays would stop updating with no word to the operator, who cannot see them.

The second was built later: see [bug 4373](bugs/4373-a-network-that-names-no-release.md).

A relay that has only ever had a hostile portal can be kept from the newer rosters.

## Tests and cost

`TestOnlyTheReleaseThatTheCouncilNamesIsInstalledAndNoServerCanHideIt`, `TestAPortalCannotUnnameAReleaseByLeavingOutRosters` and `TestANamedReleaseDisturbsNothingElseInARoster`. On real processes, `TestAStolenKeyAndAGatewayInstallNothingOnceTheCouncilNamesARelease`, in which a client of 259a0610 also reads the roster.
Each release needs a threshold of operators, and adds a roster that every newcomer fetches.
