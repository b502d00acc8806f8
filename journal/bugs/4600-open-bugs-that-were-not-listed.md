# 4600 and others: open bugs that were not listed

Models that had not written the code tested 259a0610, and read its journal and manual. These of their finds are still open, and have had no attempt. Each has its cause as they read it, and the fix that they suggested, untried.

## Shown on real processes

| bug | cause | suggested fix |
|---|---|---|
| 4601 | A node mends its "lost" mark only once the council has set its clock | Note five intact disks without a clock |
| 4201 | Each race of a lookup gets a fresh 10 s in the tunnel | One budget for the whole lookup |
| 4603 | A lookup has three rounds, each begun at one gateway | Ask for the missing replicas through every gateway |
| 4604 | A node asks again after a tenth of the time that it has waited | Let "no shard for that epoch" hurry it |
| 4253 | An answer is allowed a second for each 4 KiB that is unacknowledged | Call the lifeline at the usual time, and keep the allowance only for evidence |
| 4652 to 4655 | Trials failed in one or two runs of two or three. None was traced | |

4600 and 4602 are [fixed](4602-grants-dropped-for-nobody.md).

## Admitted in earlier entries, and only read

| bugs | where |
|---|---|
| 4420 | Bug 2502, and [2263](../2263-avoid-a-look.md) |
| 4384 | [2302](../2302-overload-was-called-censorship.md) |
| 4392, 4395 | [1961](../1961-the-final-check.md) |
| 4393, 4399 | [3580](../3580-the-final-timing.md), [2652](../2652-a-gateways-cost.md) |
| 4394 | [2400](../2400-trying-to-break-the-restore.md) |
| 4396, 4397, 4398 | [3430](../3430-the-final-check-of-revision-4.md), [3370](../3370-few-connections-to-a-gateway.md), [2320](../2320-few-connections-to-the-origin.md) |
| 4401, 4402, 4404 | [2480](../2480-trying-to-break-short-seats.md), [2322](../2322-a-route-that-is-not-in-use.md), [2460](../2460-trying-to-break-relays-and-exits.md) |
| 4405, 4421 | The operating guide, and the promises |

Limits 2840 and 2463 may be partly avoidable (4407, 4411), and have not been looked at again. Many older bugs are filed under too mild a kind (4462 to 4483), and have not been moved.
4400 and 4425 are declined: we keep no code so that programs of revision 3 go on getting homes.
