# 970: The council's ceilings

**Problem.** Constants stopped the council short of 10,000,000 people, 100,000 relays, 600,000 cut off at once and 1,000,000 newcomers a day, whatever its hardware. [900](900-the-client-decides-to-pay.md) removed the first, on moves. These were the rest, measured at 2c2c532b.

## Vouchers

Each solved puzzle took a place in the memory that stops replays. When that filled, it forgot its weaker half and demanded better stamps. So 72% of honest solutions were put off at 500,000 in an epoch, and 77% never passed at 1,500,000.

Solved puzzles now have a set of their own, of 3,670,016 for each epoch. With modelled stamps, 2,000,000 passed with no retry. Beyond that room they go the old way.
Simply forgetting the oldest was rejected: whoever had solved more than the set holds could replay them for ever, at fifteen large hashes each.

## Identities

An identity is remembered for 90 days, so a million newcomers a day is 90,000,000. With 10,000,000 others and a wave every day it is 119,000,000. Newcomers may fill three quarters of the limit, so it is now 160,000,000. The 64,000,000 first proposed would have lasted five weeks.

The limit also bounds what an attacker can make a member hold. Ten times the memory costs it ten times the puzzles.

## Snapshots

Every member wrote its snapshot inside the same block, so the council stopped for 4 to 5 s at 16,000,000 identities.

| option | verdict |
|---|---|
| members take turns | No. A fetcher needs several members to vouch for the same bytes |
| copy the identities, then write | The pause would still grow with them: 4 GB to copy at 120,000,000 |
| **pages that are copied at their first change** | Kept, as `seating/table`. Relays and homes are still encoded in the block |

The format did not change. The table's own index also replaced Go's map, which held every key a second time. With 40,000 relays and 10,000 nodes (`BenchmarkVarniaState`), on a busy machine:

| identities | runs | the block waits | written meanwhile | heap | load |
|---|---|---|---|---|---|
| 10,000,000 | 3 | 37 to 62 ms | 305 MiB, encoded in 0.5 to 0.8 s | 515 MiB | 3.9 to 4.4 s |
| 120,000,000 | 1 | 94 ms | 3,347 MiB, in 9.2 s | 5,796 MiB | 82 s |

An identity took 78 bytes of heap, and takes about 46. Snapshots are now at least half the state's size apart, in bytes of entries. A restart therefore replays more blocks.

## Polls

While a home was unsaved, every portal's poll returned at once, though only a few need save it. Now a member hurries half as many again as must save: 14 of 40 portals, if there are 16 gateways. The rest get the checkpoint within half a second, as ever.
Networks of a few portals are unaffected. The gain was not measured by itself.

## Left as they are

| limit | why it is enough |
|---|---|
| 131,072 relays for an operator; 1,048,576 in all | 100,000 relays and a week of their churn are 240,000. That takes two operators, and no one party should hold them all |
| 49,152 requests in progress, and 80,000 queued | Five and eight seconds of work, even at 10,000 a second. The rest of a crowd waits at home: see [971](971-finish-what-was-begun.md) |
| a block of 4 MiB | 6,000 moves |
| a full poll scans every relay | Once an epoch for each portal |
| 4,096 rosters | Eleven years of one a day |
