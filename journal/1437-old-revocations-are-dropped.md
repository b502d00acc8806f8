# 1437: old revocations are dropped

**Found by.** An independent model's reading of the guides and this journal for faults that they admit.

**How it showed.** After 17 revocations the relay no longer tells the council of the first, so a snapshot from before it would revive that link.

**Cause.** The list is bounded, since anyone can store one.

**Fix.** None; it is open. No fix was tried. A counter that links carry would need no list, but changes the link's format. The cases of lost members' disks and of the wait for the council were not run.

**Test.** `TestEveryRevocationReachesTheCouncil`, which is expected to fail.
