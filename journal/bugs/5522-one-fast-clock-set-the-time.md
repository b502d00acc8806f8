# 5522: one fast clock set the time of a small council

**Found** by a model that tested the fix of [4704](4704-one-wrong-clock-after-a-power-cut.md) on real processes, before any release. After every server of a council of two or three had rebooted, one clock that was two days fast set the time, in three runs of three.

**Cause.** The fix believed enough clocks to include an honest one. With under four members that is one, and a tie went to the member's own. Its tests had only four members. The promise is also wider than that count: no *minority* sets the time.

**Fix.** Either all the clocks of a majority are near one another, or half of the council agree and outnumber the rest that are heard.

**Test.** `TestNoMinorityOfFastClocksSetsTheTimeAfterEveryServerHasRebooted` tries every size up to seven, with any number up.
