# 1322: a verdict expires behind the disk

**Found** by an independent model's review of the code. It has only been read.

**Cause.** A verdict lasts 2 s, and the loop that reports it also waits for the disk.

**Open.** Neither showing nor fixing it was tried.

**Test.** None yet. Disks take no time on the fake clock.
