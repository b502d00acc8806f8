# 856: A flight from a time that was given up

**How it showed.** The council's time jumped two minutes, and a censor recorded a first flight. The operator restored with `--set-time-back`, and the relay restarted.
Once the time had reached the flight's date again, the relay answered it a second time, which confirms it (P8). An ingress has the same filter.

**Found by** a test of operators' procedures, on real processes.

**Cause.** A listener refuses what is dated before its start, and [takes every flight of an earlier run to be so](554-a-start-that-is-never-too-early.md). Setting the time back makes that false.

**This is open.** `TestBugAFlightIsAnsweredTwiceAfterTheTimeWasSetBack` shows it, and is marked. It needs a flight that was recorded while the time was ahead, and a restart before the time has caught up with it.

**Tried.** The relay saved the latest time that it had reached, and after a restart admitted nothing dated before that. In the test no client then got through: clients date their flights by the present,
so the relay is shut for as long as the jump, which may be months. Its users would pay to leave. That was dropped. Refusing only the span that was lived through puts off the same outage.

**Why no rule on timestamps will do.** Take a relay that restarts with an empty disk after the restore, and a flight that arrives at the time of its date, within the span that was lived through.
In one run a client has just made it. In the other a client made the same bytes while the time was ahead, and the last process answered them. The relay, its portal and the council see the same in both, and only the first may be answered.

**Left to try.** A flight could name its era, or relays' keys could change with an era that sets the time back. Either cuts off clients that have not heard of the restore, and the first also older ones.
A relay that sees the time go back could save the IDs that it remembers, which helps only if it ran throughout and keeps its disk.

**Not examined.** From reading the code, a listener that has forgotten a flight of the later time, after 65,536 more, refuses all until the time catches up or it restarts.
