# Idle relays, and volunteers' caps

**Result.** Two findings, and no change for either.

**"No relay retired" is met only in its words.** In `recurring-block` no relay is taken from anybody, and no volunteer is told that they are blocked. All six crowds connect, but for one person in the last
who was still solving a puzzle. But up to 126 of 4,000 sound relays end the run idle, and 720 of 40,000, because every member of their home left. They are drawn only when nothing else is left, so to their
volunteers they are retired. That is as many as under the old rule, and it was 102 and 710 before homes were retired at a quarter.

The council cannot tell such a relay from a blocked one, except by giving it to more people. Counting it as an ordinary spare would bring the figure to zero and put no relay to work, since those are drawn late too.
Offering it again after a rest was not built ([301](301-a-home-is-retired-and-no-relay.md)).

**A volunteer's cap bounds the load.** New homes reach about 230 people in calm times. Seating places nobody, and gives no successor, beyond the cap that a relay derives from `-max-clients`, `-max-rate` and `-max-monthly`.
Members who return after three idle weeks can exceed it, and then the relay's own limits hold. **By default there is no cap.** With every relay capped, in a tenth of Varnia, one seed (0dc2f5d):

| cap | users on a relay, p99 | asks held | newcomers' p95 |
|---|---|---|---|
| 100, `habits-daily` | 99 | 99.98% | 7.6 min, from 84 s |
| 230, `habits-siege` | 222 | 99.75% | 46 s |
| 150, `habits-siege` | 150 | **94.5%** | 52 s |
| 100, `habits-siege` | 100 | **83.9%** | 44 min |

The likely cause is that a home costs a homeful of vouchers even if its relay takes fewer people, so a rung runs out of credit while relays are in reserve. It was not traced. Charging by the cap was not tried:
it would also let a flood buy capped relays cheaply however short the reserve was.
