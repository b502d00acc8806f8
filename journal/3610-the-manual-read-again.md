# 3610: The manual, read again

**Problem.** Revision 4's changes were each documented as they came. The changelog had grown to about ninety lines in the order of their writing, and some costs were only in the journal. A model that had written none of the code read the pages against it.

## What was checked

| check | result |
|---|---|
| Every flag in the pages, against each command's `--help`; every name in backticks, against the source | All exist, but for those of other programs, of wire formats, and that the changelog says are gone |
| Every bug and limit that a page cites, against the two lists | All are still listed |
| The README's demo and its `curl` line | A page, 10 s after `go run`, with the libraries compiled |
| The guide for one server, in a namespace with no way out | Ready in 16 s, with eight TCP ports and one UDP, as it says. A newcomer had a page in 9 s. The log's copy filled at once, and the client went on after a restart |
| Its backup and restore, with the log's copy on another file system | The directory was deleted and the backup put back. Nothing was lost, and someone who had joined after the backup had a page with no new puzzle |

The systemd unit and a real network mount were not tried. Durations and bounds were only sampled, against the protocol's documents and the shared constants.

**A wrong guess.** The first site for that test was on the server's own machine, and no page came. That is the rule that hides the ingress: a portal lets nobody reach its own addresses, and does not say so.

## What was wrong

- The changelog said both that an updated relay on `tls` keeps its seat, and that it can lose it. It said twice, differently, when a client buys a relay on IPv6. It repeated a line of the release before, and listed fixes to faults that no release had.
- The README said that two rules stop all default relays. Those behind NAT need a third, against UDP.
- Bug 2430 said that the independent client sends no claims or parts. It has learnt both.
- The guide for one server did not name its directory when it is run by hand, or say that the server must be running for a restore.
- Mixed versions ([3402](3402-upgrading-with-people-online.md)) and the price of putting off the plain way ([3371](3371-a-bad-line-is-no-reason-to-drop-tls.md)) had no rows among the known issues. They are bugs 3402 and 3610.

## Seen once (bug 3611)

Others' runs had shown these, and none was traced.

- One run with starved phones ([3220](bugs/3220-dials-that-never-left.md)) counted two sound relays as retired, with no mistaken move. Its record was overwritten, and the same seed did not repeat it.
- In a test of the upgrade, a client said that its line freezes at about the moment when a total block was lifted. It cost no voucher.
- During a restore that lost nothing, a member logged that the council had gone back ([3490](3490-breaking-prepared-homes-and-strain.md)).
