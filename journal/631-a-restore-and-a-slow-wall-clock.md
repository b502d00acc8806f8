# 631: A restore takes the time of a slow wall clock

**How it showed.** A council of one had the right time, and its wall clock had stepped back an hour. After a restore of an older backup it gave a time that was an hour behind, so expired leases counted as live (B4).

**Cause.** In the fix of [bug 114](614-a-restore-undoes-a-jump.md) a member gives up any time that is ahead of its wall clock. It cannot tell a time that jumped forward from a wall clock that stepped back.

**Test.** `TestBugARestoreTakesTheTimeOfASlowWallClock`, on the member's clock alone.

**What remains.** It is open, and no fix has been tried. It takes a majority's wall clocks, and lasts until they are set. The operator could say, when declaring the restore, whether the time is to be given up.
The fix of 114 stays, since without it a jump can never be undone.
