# 4700: a slow clock that was mended by hand put the time ahead by its whole error

**Found** by a model that tested wrong clocks. The members' clocks stepped back 30 days, and were set to 45 s behind the true time. The council was held, its operators confirmed the true time, and the network's time went 30 days ahead, for good. After a step of under 15 minutes nobody was even asked.

**Cause.** A member notes how far the network's time leads its wall clock, so that a pause still shows while the time is ahead ([641](641-two-liars-and-two-slow-clocks.md)). Only a clock that came within the slack counted as mended. Any other step forward was a pause, and the operator's word for the wall clock was taken for the lead too.

**Fix.**

- A step that takes a clock over half of the way, and to within 15 minutes, has mended it.
- After a confirmation the lead moves the time only until every lease has ended. That is what a pause needs, and it bounds the harm of the other reading to one lease. The same holds after a reboot.

We first meant to remember each clock's steps back, and forgive as much. That needs a saved field, and misses a clock that was already slow when its member started.

**Cost.** If the time is ahead, and most members are paused with no portal running on, the time may make up less than the pause: only a lease, if it is confirmed, and nothing if it leaves under 15 minutes and under half of the lead. It never falls behind the wall clocks.

A model that tested the fix showed what we had left: a clock two days slow, mended roughly during a reboot, was taken for an outage of two days. There too the time now moves only until every lease has ended. On real processes that is 11 minutes, so the tester's script, which allows one, still fails in that form. Nothing tells it from an outage while the time was ahead, after which leases must end.

**Tests.** `TestSlowClocksThatAreMendedByHandMoveNothing` and `TestOperatorsVouchForTheirClocksAndNotForWhatWasMended` fail on 259a0610.
