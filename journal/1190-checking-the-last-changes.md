# 1190: Checking the last changes

The changes from 0a234918 on were checked independently, as were 8abc7466, 3faa11da, 45698f47 and b574002d.

## A lifeline waited for its disk (fixed)

[1151](1151-accounts-are-saved-ahead.md) put the disk in the way of every new call. Now a write is waited for only for a second, and none is while that one goes on.
On real processes, with the fault put into `fsync`, a download's relay and the council were killed. These are single runs.

| the disk | stood still, before | after |
|---|---|---|
| sound | 4.7 s | not run |
| hangs | 18.2 s | 4.1 s |
| takes 3 s for each `fsync` | 10.6 s, and 6 s in each megabyte | 4.6 s, and then under a second |
| is full | 3.2 s | 4.5 s, and once more for 4 s on busy cores |

The cost is that a crash on so slow a disk forgets what was not yet written, as every crash did before 1151.
A wave costs little: with 40,000 new passes in 10 s, in one process on two cores, the wait for the disk had a median of 20 ms and a p99 of 52 ms.

## Limit 175 holds only from Android 10, and on iOS

[1150](1150-the-last-of-the-wrong-answers.md) says itself that older Android would part its two runs. That part is bug 480. The rest of the argument holds, by reasoning alone.
