# 54: a lost horizon

**Found** by an independent model's check of the limits, which did not accept it as one: see [951](../951-which-limits-hold.md). With no council and two slow clocks, a relay with an empty or old disk answered a recorded flight.

**Cause.** A missing horizon counted as long past, and a copy as the last run's own.

**Fix,** in part. The file is now its own stamp. If it is missing or a copy, only the council's time opens the relay.

**Cost.** Such a relay serves nobody while the council is down and its portal has lost the time too. A new relay waits for its portal to have the time, and its port's 12 s begin only then.

**Left open then.** A snapshot of the whole disk, or a horizon that could not be rewritten. To a silent listener that is just like an ordinary reboot with right clocks, in which it must serve. Only a listener that answers strangers, with a challenge, could tell them apart.

**Second fix.** A listener need not answer with a challenge: it can publish one. Since [5641](../5641-a-skew-for-each-run.md) a relay that lacks the time admits flights that carry a value which it drew at its start. Now no guess opens it to any others, even if its own clock agrees. So no disk is trusted, and the horizon is deleted. A file of that name is ignored.

**Its cost.** With the council down, and both a relay and its portal rebooted with right clocks, people must look the relay up before it answers them. So they need a gateway and a client of revision 5, and the relay must be able to register ([2041](2041-no-council-and-two-lost-disks.md)).

**Tests.** `TestARelayFromASnapshotAnswersNoFlightTwice`, `TestARelayWithNoDiskAnswersNoFlightTwice`. `TestARelayBelievesNoPortalsOwnClock` and `TestAGuessedClockDoesNotDateTheStart` used to demand an answer if the clocks agreed.
