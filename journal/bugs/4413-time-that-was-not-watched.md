# 4413 and 4414: Two regressions that limit 324 had absorbed

**Found by** a model that compared the limits with their history. Both were traded for speed in [2500](../2500-trials.md).

Two new schedules of the random worlds measure them. These are worlds in which someone paid, of 200, with five faults in each:

| the fault | `tcp` | `udp` | `tls` | NAT | now |
|---|---|---|---|---|---|
| 4413: the path fails for under 5 s in all, on both sides of an outage of the line | 61 | 41 | 58 | 27 | 0 |
| 4414: it fails for 4 to 5 s, and answers are then up to 0.4 s later | 17 | 0 | 12 | 0 | 0 |

The first row's outages were of 1 s or more before the fix, and are now of 1.25 s and a round trip or more, which is what the limit says.

**4413.** Nothing watched the line between trials, and a control that was up to 4 s late was put down to a busy gateway. Now a control leaves each second, and any gap of over 1.25 s between answers is left out of the 5 s. What the lifeline delivers meanwhile still shows the line, so a busy gateway costs only until that is up.

**4414.** The last trial over TCP was given one old round trip. It now gets two and 400 ms, as over UDP.

**A third, on `tls`.** The random worlds had no such relay, and none behind NAT. With them, the fifth seed paid after an outage of the portals: a dial was given two round trips and 400 ms, and on `tls` it takes four. It now gets those.

**4362,** an outage and then a passing fault just after a move, went with these. Two worlds of 1,200 still paid, because the line was taken to be back a round trip before the lifeline's first answer. It now counts from that answer, and none of 2,000 pays (`TestAnOutageAndThenAPassingFaultAtANewRelayCostNothing`).

**Cost,** in the simulation, at a round trip of 160 ms, 200 worlds each:

| seconds to a new relay; requests | before | now |
|---|---|---|
| blocked, `tcp` | 7.1; 6 | 7.65; 8 |
| blocked, `udp` | 7.6; 6 | 7.6; 8 |
| blocked, behind NAT | 7.7; 16 | 8.15; 21 |
| dead | 7.3; 4 | 7.3; 5 |
| blocked, `tcp`, 3% lost, p99 | 8.55 | 9.65 |

The 0.55 s are 4414's, and the requests 4413's. A gateway that stalls for 2 s before the lifeline is up now adds 0.85 s more.

**What failed on the way.**

- A gap between controls was taken for the line's return, after which UDP must be tried for 2.5 s. Behind NAT on a slow line every trial follows such a gap, so nobody ever paid.
- The first control's lapse began when it was sent. Behind NAT that is a second after the fault's time begins, and 1 world in 60 paid.
- Behind NAT a trial's dials leave when their receipts come, and may find a control on its way. They count if that is prompt.

**Tests that changed.** Those that demanded the trade now allow its cost: eight requests for six, a gateway's stall once, and two transcripts and two waits of up to 2.5 s more. No test of a wrong answer was loosened.
