# 1833: a drain ended before the witnesses had saved it

**Found by** an independent model's test of the operator's tools, on real processes.

**How it showed.** While too few witnesses could save, `drain` said "Drained". At the next epoch a sound relay dropped out of lookups.

**Cause.** Members held only those answers to polls that had grants. The old portal was told at once that the relay had left, and dropped its grants. The sibling's waited for the save.

**Fix.** A portal that a relay in service has left is held in the same way, until that block is saved. So it keeps the grants, and `drain` fails and says why.

**Cost.** Up to one more round trip before the old portal hears of a failover. A member that has restarted meanwhile does not hold it.

**Test.** `TestNoDrainEndsBeforeTheWitnessesHaveSavedIt`.
