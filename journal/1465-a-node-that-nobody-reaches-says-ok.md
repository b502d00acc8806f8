# 1465: a node that nobody reaches says ok

**Found by.** An independent model's reading of the guides and this journal for faults that they admit.

**How it showed.** With the council stopped, a node that had been cut off for three minutes said `ok`.

**Cause.** Only the council tells a node whether its address works.

**Fix.** None; it is open. No fix was tried. The cases of the gateway, the idle disk and `status` were not run.

**Test.** `TestANodeThatNobodyReachesIsUnhealthyWhileTheCouncilIsAway`, which is expected to fail.
