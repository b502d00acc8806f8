# 1446: A router that keeps changing its port stalled its people for 30 s

**Found by.** Two live runs of three. The cause is unknown.

**Tried.** On the fake clock, ten changes 12 s apart held no page for over 12 s, in seven runs. It was not tried again on real processes, so it stays open.

**Test.** `TestARouterThatKeepsChangingItsPortStallsNobodyForLong`, marked. It has not yet shown the bug.
