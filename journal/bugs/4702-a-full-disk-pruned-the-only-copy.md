# 4702: a full disk pruned the only copy of the log

**Found by** a model that tested 259a0610 on real processes.

**How it showed.** Someone else's files filled the disk of `log-copy` for a minute. The member deleted the oldest file there, and then said `ok`. After the server was lost, a confirmed identity was unknown, and a spare void.

**Cause.** The copy was pruned as a witness's log is, to half of the room that its disk has.

**Fix.** It drops nothing for room. The write fails, and newcomers wait, as the manual always said.

**Cost.** A disk with under 8 GiB now fills in the end, and the operator must act. Nothing that is timed changes. A witness still prunes for room, with no warning (4406).

**Test.** `TestAnOnlyCopyDropsNoBlockForRoom` fails without the fix. The finder's script passed once with it, but also once just before it: since the restore's other fixes, its minute no longer sets off a pruning. No one has tried to break this fix.

## 4703: a hung copy outlasts its link (open)

If that disk hangs for good and the operator links another, newcomers wait until a restart. The finder's script still shows it. One `host.Faults` stands for the link wherever it leads, and fails at once while an abandoned write is under way. The suggested fix, untried, is one for each target, with the link resolved before each write.
