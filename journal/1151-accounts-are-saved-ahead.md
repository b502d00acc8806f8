# 1151: A lifeline's accounts are saved ahead

**Problem.** The accounts were saved every 30 s, so each crash renewed that much of every allowance and of the budget ([955](955-the-second-half-on-real-processes.md#findings)).

**Design.** An allowance has 128 steps, and so has the day's budget. An exchange that begins a step is answered once a small file has that step. Those who wait share one write.
The file is removed at a clean stop. A start that finds it rounds every count up to the end of its step. Rounding twice changes nothing, so a pass that is idle loses one step at most, however many crashes follow.

| option, not built | why not |
|---|---|
| Save the whole tally more often | It can be 200 MB, and a crash would still forget something |
| A log that is appended to | A second format, with torn ends to handle |
| Add 30 s at the full rate after a crash | That is 6% of every allowance, and misses passes that the file never had |

**Measured.** `TestCrashesRenewNoAllowanceAndNoBudget` crashes after every 1 to 52 exchanges. Neither limit is passed by more than its last exchange.

**Cost.** A pass's first answer, and one in each megabyte, waits for the disk. That was not timed in a wave. If the disk fails or hangs the lifeline carries on, and reports it, as before.
