# No heartbeat

**Problem.** Every relay pinged its portal each 0.6 s. That is a rhythm common to all volunteers, and most of an idle portal's work
([182](182-an-idle-portal.md)). But the rule of [110](110-silence-counts-only-beside-controls.md) took its suspects and its controls from the heartbeat.

**Choice** (6461221 to 9114c5d). Silence counts only while an answer is owed. A portal pings a relay when a client complains, and
otherwise every 8 to 25 s, by the relay's shape. A relay also pings when it has sent something and heard nothing. Rounds and controls are as before.
"Alive" needs a ping that was sent after the complaint. No older sign of life is reused, since the ping should cross the relay's link as the client's dial does.

**Finding a die-off.** If each dead relay waited for its own complaint, over 1% of a crowd would wait for a verdict.

| | |
|---|---|
| bring the heartbeat back while anyone is suspected | one hostile relay could keep it going. Not built |
| ping everyone, at most once in 10 s | any blip would use that up just before a die-off. Not built |
| each relay that is 0.1 s late has 32 others pinged (dde340c) | if 3% of honest answers are that late the pings feed themselves, and a hostile relay can be late at will. Reasoned, not measured |
| **the same at 0.4 s, within a budget** | chosen. Ten relays that come and go each second bring on at most 12 pings a relay in 100 s |

**Measured** in the simulation of the rule, 300 seeds each. Seconds from death to verdict. The figures before are from 110 and [163](163-hostile-controls.md).

| | before: median | now: median | worst |
|---|---|---|---|
| 5% to 80% die, and each is complained of | 2.5 | 1.8 to 2.05 | 2.55 |
| 5 hostile controls beside 10; 29 beside 32; 120 in two networks beside 30 | 2.95; 5.0; 6.15 | 2.25; 4.35; 5.4 | 2.65; 4.9; 6.1 |
| the last of 20% of 500, at 40 ms, with no complaint | not measured | 3.2 | 3.95 |
| the last of 1% of 500, the same | not measured | **13.35** | **24.95** |

No sound relay was lost, in 15 kinds of fault, with no complaints and with complaints of every relay all along.

With real portals and relays on a simulated network, 40 ms apart, one run each:

| from | to | 0106595 | now |
|---|---|---|---|
| a member asks about a live relay | the answer | 0.08 s | 0.09 s |
| the same, of one silent for a second | gone | 1.20 s | 1.18 s |
| 10 of 20 fall silent; now with one complaint | all reported | 2.2 s | 2.4 s |
| a portal falls silent; now a client dials the relay | it is at a sibling | 2.1 s | 2.3 s |

Live, with 600 relays of which a fifth die 5 s before a crowd of 900, side by side and once. A check that ended with a successor took the client
0.197 s at the median both before and after, 0.476 and 0.472 s at p90, and 0.56 and 0.55 s at p99. The slowest took 1.06 and 1.62 s.
0.195 s of each is the way to the council and back, so a home's first check spends about 0.28 s on the commit, the grant and the registration.

**What the simulation found,** none of it in its first 25 seeds.
- A relay whose link became 0.8 s slower, and that lost two packets just as it was complained of, was called gone: 2 seeds of 300. The heartbeat had
  given warning of such lag. A new suspect is now asked three times in 0.1 s, and that fault passed 1,000 seeds. Losses that come in bursts were not simulated.
- When the portal's link queued, honest relays owed answers for long enough to stop being controls, and hostile ones hurried a verdict: 2 of 300.
  Every wait is now reckoned from the relay's own lag.
- The answer to an older ping, sent just before the relay died, settled a complaint.

**A bug of ours.** A relay's silence shows only once it has pinged, and it looked for silence every 1.5 s. So in 13 runs of 150 it missed the
2.5 s that a test allows for leaving a silent portal. It now looks twice as often.

**Trials.** `mute-site` replaced no sound relay in two runs, with 130 and 133 refills, and 8 and 10 mistaken re-hops. The first had a p99 of 3.9 s, against 3.6 s in 110.
`floods`, `slow-line` and the outsider's `greedy` and `stall` passed. So, before the last changes, did `relays-cut`, `relays-crash`, `portals-cut`, `portals-crash`, `with-the-portal`
and `shared-successors`; the first run of `relays-cut` had a p99 of 6.2 s, against 4.8 s in [082](082-the-promises-checked.md).

**What it costs.** A lone death that nobody complains of is found in up to half a minute, and an idle relay takes as long to leave a silent portal. The tests
that allowed 2.5 to 20 s for those with nobody asking now have one complaint or one client, and the same limits. Two new ones bound the case with neither.

**Left.**
- The code is about 270 lines longer. The portal still has three waits outside the rule: for a founding relay, for one with no trunk, and for a report.
- The council chooses the successor, so a portal cannot prepare it during the verdict. Grants could ride with notices and save one round trip, 0.04 s: not built.
  Refilling a die-off unasked would save the whole 0.28 s, but would spend the reserve on outages that heal: not tried.
