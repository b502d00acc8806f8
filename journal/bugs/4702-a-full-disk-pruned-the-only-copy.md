# 4702: a full disk pruned the only copy of the log

**Found by** a model that tested 259a0610 on real processes.

**How it showed.** Someone else's files filled the disk of `log-copy` for a minute. The member deleted the oldest file there, and then said `ok`. After the server was lost, a confirmed identity was unknown, and a spare void.

**Cause.** The copy was pruned as a witness's log is, to half of the room that its disk has.

**Fix.** It drops nothing for room. The write fails, and newcomers wait, as the manual always said.

**Cost.** Nothing that is timed changes. Since [5361](../5361-witnesses-trade-blocks-for-a-snapshot.md) no log drops a block but for a snapshot, and the copy has no rule of its own.

**Test.** `TestAFullDiskCostsNoBlock` fails without the fix. The finder's script passed once with it, but also once just before it: since the restore's other fixes, its minute no longer sets off a pruning. No one has tried to break this fix.

## 4703: a hung copy outlasts its link

**How it showed.** That disk hung for good, and the operator linked another. Newcomers waited until a restart.

**Cause.** One `host.Faults` stood for the link wherever it led, and fails at once while an abandoned write is under way.

**Fix.** Each folder has its own, and is written by its own path, so that a write which wakes up cannot end in the new one. Marking a folder as given up uses the same one, and so waits for such a write, which would undo the mark.

**Cost.** One `readlink` for each block. **Test.** `TestALogCopyThatHangsDoesNotOutlastItsLink`.
