# 641: Two liars and two slow wall clocks of seven move the time

**How it showed.** The network's time was ahead of the wall clocks, and two of five honest members' were a minute further behind. Two liars sided with those and with the other three by turns, and each turn moved the time forward by that minute.

**Cause.** The four are a majority, so the span of the wall clocks is theirs. The honest reading of [bug 130](630-a-liar-and-a-slow-wall-clock.md) is clamped to that span before the lead is measured, and the span's return then looks like a step.

**Test.** `TestBugTwoLiarsAndTwoSlowWallClocksMoveTheTime`.

**What remains.** It is open, and no fix has been tried. Leases end early, and the directories run out sooner. Measuring the lead without the clamp may close this case, but not the one with three slow clocks.
