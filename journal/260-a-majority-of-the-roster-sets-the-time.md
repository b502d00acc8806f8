# Only a majority of the whole roster sets the time

**Result.** `two-clocks` with seven members broke P1 22 times and P2 17 times at 96af294, and now breaks nothing (one run each).

**Problem.** A member took the median of the clocks that it heard, once it heard a majority. After a restart of the whole council two
wrong clocks among the first four to return were that median. Epochs never run backwards, so the time then stayed 30 days ahead.

**Options.** Only the last was built.
- *Wait for a threshold, and take its median.* Safe against two wrong clocks of seven, but not against three.
- *Save the time across restarts,* as other servers do. It passes this schedule, and fails the same one with rebooted machines.
- *Count the absent as dissenters.* Chosen. It is the rule by which clients take the time from members (`timebound.Agree`), so the
  council's own median, and its count of how long a clock had strayed, are gone.

**The rule.** A member takes the network's time from enough members who *have* it to include an honest one. If there are too few, as after a
restart of nearly all, it takes a time on which a majority of the whole roster agree to within the slack. Failing that it has none, answers nobody, and
says so in its health check. The time then creeps towards the wall clocks, but only while a majority of those agree.

**A wrong guess.** That a majority of wall clocks could always stand in. With every wall clock wrong and half the members restarted, the two halves would keep two times.
So a member that has the time votes with that, and not with its wall clock.

**What is left.** If a majority restart while their wall clocks are wrong alike, the time follows them. A council that restarts as a whole with a
minority of wrong clocks waits until a majority of right ones is up.
