# Trials for stalls and restores

**Problem.** The second client broke P1, P3 and P5 with schedules that no trial had, and that the scenario format could not
even express. A trial is only worth adding if it catches the version that had the bug, so each was run against 9e95291.

| trial | at 9e95291, one run each |
|---|---|
| `restore`: all disks lost, one old copy put back | P5 8 times, `recovery` 774 |
| `restore-all`: each member back to its own old disk | P5 9 times, `recovery` 348 |
| `stall`, first try: 4 members split in halves, twice | **nothing** |
| `stall`: 7 members split 3 to 4, five times | P3 16 times (two relays in one seat), P1 76 |

A `partition` would not do for `stall`: the bug needs portals to reach every member while the members cannot agree. So there
is `split`, and `shutdown` for a relay that withdraws and returns. The bug is a race between an old report and the first
ticks after the split heals, and all relays share its outcome, so more relays do not help and more healings do. Whether seven
members matter too was not tried apart.

Neither restore trial showed the second directory that `outsider`'s `rewind` finds, though the checker now looks for one in
every header that a client used. That bug is left to `rewind` and `churn`.

**What a restore excuses.** The checker finds restores in the fault log, as a moment when no member has its disk, and not by
the event's name. So `restart_old` of the whole council is judged the same way, and one member that keeps its disk leaves no
excuse at all. Identities and seats from between the copy and the loss are counted apart, and nothing else is.
