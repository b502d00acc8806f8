# 3050: Updates through the network

## The problem

`--min-revision` stops giving old clients a relay, and the guide could only say "tell your users beforehand". For someone whose download site is blocked, each revision was the end.
There was no notice of a release and no command. Using the product as a user showed that; no test could.

Three things made it harder than a download:

- The path must work for a program that the network has given up on.
- Whoever can update programs can run code on every user's machine, and the servers that carry the update are not trusted.
- A gateway's bytes cost money, anyone can ask for them, and the same gateway must bear a wave.

## Signing

| option | for | against | |
|---|---|---|---|
| go-tuf | Expiry, thresholds, and rotation of keys | Its freshness needs an online key that signs daily, which nobody here runs. A second way of signing | no |
| minisign | Small | A second key and tool beside the SSH key that already signs `SHA256SUMS` | no |
| **The existing `SHA256SUMS.sig`, read by `hiddeco/sshsig`** | One key and one signature. What is installed is what a rebuild reproduces. Hardware tokens sign as before | No expiry | **yes** |
| The council signs each release's hash into the roster | Two parties must agree; no build for one person; no freeze | Changes the ledger's rules, and publishing takes a threshold of operators | not built |

The first two were judged by their descriptions, and not tried. The last is the right next step: see below.

`SHA256SUMS` gained one line, for an index. That names the hashes of each program's parts, of 512 KiB. A hash for each part, and not only for the whole, is what makes the rest simple:
a part that is on disk is done, so resuming needs no state; and a server that lies is known by its first part, so it cannot spoil a download for ever.
A client's download folder, a server's copy and the `.update` file are then one format, and one fetcher serves the client, the relay, the copying between servers, `publish` and `handout`.

Keys are built in, and change only with the program. Taking new keys from a signed head would let a revocation reach programs that have not updated, but a thief could use that first, and lock the publisher out.

## Who serves it

| option | 2,000,000 users at 9 MB | |
|---|---|---|
| Everyone from a gateway, through the tunnel | 18 TB and 275 million requests through CDNs: about $1,800 | no |
| **From the portal, as a bulletin; gateways and lifelines only for those with no relay** | No CDN's fees for most | **yes** |
| Too old clients through the lifeline's tunnel | 124 s for 30 MB. It needs a pass, a portal and the tunnel's protocol, all of which revisions change, and it spends what is kept for waves | only as the last way, since strangers cannot use it up |

Those costs are by arithmetic. **A relay must not ask a gateway,** though that would have been the least code: P6 says that no gateway learns a relay's address, and a hostile one would have collected all of them with one release. So relays ask their portals, on a new kind of stream.

Servers copy from gateways, so publishing is one command on one machine. The price is that a thief of the key needs only one gateway to reach everyone. Without copying, a thief would reach that gateway's clients, and each of 108 servers would need its operator for each release.

## The budget

A daily cap would let a stranger end updates by 00:10 each day. So an eighth is saved up and the rest is spread evenly, and networks take turns. On the fake clock, twelve flooding addresses of one /16 spent at most the budget, and one person from elsewhere got at least half as much as all of them together.
Only four requests wait, since each holds one of a CDN's few connections. That is also the weakness: four networks that flood can hold all four places. No design without identities gives honest strangers a share against a censor's many networks, so the answer is the lifeline's pass, or a file.

## What each change gained

30 MB, on real processes behind nginx and Varnish. The table in [the guide](../docs/updates.md#how-long-it-takes) has the limits.

| change | before | after |
|---|---|---|
| Leave a front that asks for a 20 s wait, and give the second server only 3 s once the first has offered a release | 11.9 s by a gateway, and by a lifeline (one run) | 8.6 to 9.0 s, and 8.1 to 8.5 s |

The two were made together. In this test the first accounts for the gain, since the second server was a front that answered 429 at once, and was tried five times. The second saves 17 s when that server is silent, on the fake clock.
Every way is within a quarter of its limit but the frozen line, where each 4 KiB costs a handshake. The limits are caps that we chose, so nothing more was done for speed. No line with delay was measured.

## A relay's restart

A relay that stops withdraws, and its home is shown a successor. If 40,000 did that for each release, the censor would learn a second relay in every home. So an update stops as a crash would, except that it saves its counts, and runs the new program in the same process.
A download through it stood still for 1.0 to 1.2 s in five runs, against the 5 s that a fault is given. It was not tried behind a router that forwards a port, which is asked again after the restart.

## One file to hand out

| option | against |
|---|---|
| `-ldflags -X` with the link | Each network's program differs, so it needs its own release and key. An update to the common release would drop the link |
| Patch a space in the program | Breaks the signature that macOS requires on ARM |
| A file beside the program | Two files |
| **A line after the program** | Unsigned; `codesign --verify` should reject it. Not tried off Linux |

The link is given to the client only until it has connected once. Otherwise a file from last year would warn of an old link at every start, and dial domains that may have been sold.

## What failed, and wrong guesses

- Two lifelines seemed enough to ask, to keep the address from the rest. In one run of three the pass chose the two that the CDN had dropped, and the update failed beside a working third. Six more now come last.
- In the gate the update by a relay failed, and load was blamed. The folder's path was over the 107 bytes that a socket's may have, so the command could not ask the running client, and went to the blocked fronts without a word. Long paths now work on Linux, for `invite` and `household` too, and the command says when it asks directly.
- The page's Restart did nothing. The wish went through the context, and the page runs its client under a new one.
- The first draft had every client look for a release as soon as it heard that it was too old. All hear within a minute, so that was a wave of our own making. Each now waits 5 to 15 minutes, and has the button meanwhile.
- The download's folder is beside the program. In `/tmp`, another user could have made it first, and swapped the program after its check. It must now be the user's own.
- Remembering the newest head stops rollback, but lets a server name a signed release that nobody has published, and so stall its clients. A file given by hand overrides that.

## What is left

A stolen key, a build for one person, and a freeze by two servers are [not stopped](../docs/threat-model.md#updates). One change would stop all three: the roster names the index's hash, and a program installs nothing else from the network. Rosters stay readable to programs that are too old, so the path would hold.
