# 1832: slow disks stalled the council

**Found by** an independent model's test of the core, on real processes.

**How it showed.** With every sync of four members taking 300 ms, a block took about 35 s. At 600 ms the council served nobody.

**Cause.** Consensus's timeouts followed the round trip alone. A proposal is synced several times before it leaves, so round after round ended without it, and each height began again at half a second.

**Fix.** The time that the signer takes to write its file is added to that round trip. It is the less of the last two, so that one pause does not count, and at most 5 s.

**Measured,** one run each. At 300 ms a block took about 9 s, and a newcomer and a successor 12 s each. At 600 ms those took 27 and 20 s.

**Cost.** On slow disks a proposer that dies is missed later. A member goes by its own disk, so quick ones still pass over a slow proposer. With such disks `/healthz` now and then says that a member is catching up.

**Test.** `TestAProposerIsGivenTimeForASlowDisk` checks the timeouts only, since a disk takes no time on the fake clock.
