# 1403: Servers that are short of processors may not recover

**Found by** a model's reading of [1121](1121-the-trials-of-overload.md). It is open.

**Tried, to show it.** `short-portal-briefly` was run twice with the gateways throttled too, on four cores that turned out to be shared with other work.

| | gateways' cores | of the later crowd, connected | their median wait | sound relays replaced | mistaken moves |
|---|---|---|---|---|---|
| 6,000 people | 0.02 for 16 s, then 0.06 | all | 44 s | 2 | 0 |
| 2,400 people, and no throttle after 36 s | 0.01 | all | 55 s | 0 | 0 |

Both runs were void, since the load generator fell 10 and 36 s behind. So they do not tell overload that feeds itself from a machine that stayed full.

**Why it has no test.** Work takes no time on the fake clock. A valid trial needs the starved servers, the other servers and the clients each on cores of their own. No fix was built without one to judge it by. [550](550-a-busy-portal.md) has what was tried for a portal alone.
