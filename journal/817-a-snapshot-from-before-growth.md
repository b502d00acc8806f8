# 817: Bug 317, a snapshot of the first server splits a network that has grown

**Open.**

**How it showed.** A `standalone` server's disk was snapshotted. The network then grew to four members, and an invitation was used. Only that one disk was put back. In two runs of two the server was a council of one again, beside the real one. The invitation bought a second home, and every `/healthz` said `ok` (U2, D6, D8, D13, D20).

**Found by** a tester of operations.

**Cause.** Rosters are fetched only from those in one's own roster. The old one lists just the local member, gateway and portal, which went back together, so each vouches for the others. The newer servers call them, but are turned away as unlisted. This is what remained of [619](619-witnesses-of-an-old-roster.md).

**Tried.** Having portals offer rosters to gateways at all times, and not only while they lack the council. In one run the server took up the newest roster, and the invitation was refused. But then other members stopped too, saying that the council had decided a block that none of them had, and nobody was served. We believe that the server had signed blocks of its own in its first seconds, and the newer roster still listed its key. One wrong disk would then cost the whole network a restore, so it was dropped.

**Left to try.** That, together with making a lone member wait at its start for longer than portals take to offer. It would not help a server that the others cannot reach.

**Until then,** never start a snapshot from before the network grew. Delete such snapshots as it grows.

**Test.** `TestBugASnapshotFromBeforeGrowthSplitsTheNetwork`, which is expected to fail.
