# A pause must not move the time

**Result.** A member that was paused in the middle of adjusting its clock lost the length of the pause. It now applies a difference, and skips a step whose readings are not of one moment.

**How it showed.** A machine that ran out of memory froze a run of `quick-restarts` for 27 s, in fits. Half a minute later 22 lookups returned registrations that had expired, by 2.3 to 2.5 s in the two that were read. The run was void, but that is a wrong answer.

**Cause.** Ten times a second a member read its clock, worked out a correction, and *set* the clock to the result. One member that loses time is put right by the others. If enough lose some at once, the council keeps the loss, and makes it up at only 1%.
`TestAPauseWithinAStepDoesNotMoveTheTime` lost 5 s on the old code. That this was the run's cause is inferred: the members' clocks were not recorded, and the stall was not repeated.
