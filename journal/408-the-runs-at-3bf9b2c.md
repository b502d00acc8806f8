# The large runs at 3bf9b2c

These are the runs behind docs/performance.md's figures for that commit, on one 32-core virtual machine. Waits are p50 / p99, in seconds. No valid run violated a promise.

| scenario | cores | waits | stranded | known | mistaken moves |
|---|---|---|---|---|---|
| `wave`, those online | 32 | 3.71 / 4.33, 3.76 / 4.44, 3.96 / 4.45 | all | 14.0% | 0 |
| its crowd | | 1.07 / 2.23, 2.20, 2.40 | 38 to 39% | | |
| `rough-crowd`, twice | 16 | 2.43 / 9.57, 2.42 / 9.45 | 41, 40% | 12.6% | 0 |
| its second crowd | | 2.93 / 10.4, 2.87 / 10.9 | 68, 70% | | |
| `rough-gateways-mute`, both crowds | 16 | 2.95 / 10.6, 3.25 / 12.1 | 38, 69% | 12.5% | 0 |
| `rough-gateways-slow` | 16 | 2.96 / 10.3, 3.49 / 12.4 | 37, 70% | 12.5% | 0 |
| `rough-gateways-hostile` | 16 | 3.03 / 10.7, 3.49 / 12.2 | 41, 72% | 12.6% | 0 |
| `slow-line`, twice | 10 | 11.2 / 21.0, 11.0 / 21.7 | 7% | no censor | 0 |
| `lost-carrier` | 10 | 0.43 / 3.65 | 20% | not noted | 0 |
| `slow-council`, first crowd | 32 | 76.5 / 95.8 | not noted | no censor | 0 |

`slow-line` and the second crowd of `rough-gateways-mute` are slower than in [406](406-measurements-up-to-f55731a.md). The trials `floods`, `poisoned`, `mute-site`, `cheap-attacks`, `rough-crowd` and `slow-council` passed.

**Void runs.** They prove nothing, but show what happens when processors run short. The test's clients shared the cores.

| scenario | conditions | what happened |
|---|---|---|
| `flash-online`, first three minutes | 32 cores, full for four minutes | 47% of those online connected; 25,726 mistaken moves; P1 violated 6,335 times, `recovery` 63 |
| `wave` | the host withheld 621 core-seconds | 83% connected; 12,589 mistaken moves; P1 378 times, P5 26 |
| `wave` | the machine was paused three times, once for 87 s | 8,348 mistaken moves; P1 2,611 times, P5 12, `recovery` 31 |
| `slow-council` | 16 cores | 566 mistaken moves |
| `frozen-lines` | 6 cores | 185 / 582; 4,157 mistaken moves |
| `blips`, and `slow-line` beside it | both 6.6 s late at one moment, probably a pause | P2 violated 52 times in `blips`. Stopping every process for 7.3 s, with the clocks running, did not repeat that |

`cd bench && go run . wave`, with seven members and the load on those 32 cores, answered 97,198 of 100,000 complaints in 24.9 s. The target assumes 8 cores for each member.
