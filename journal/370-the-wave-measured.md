# The wave and the rough scenarios, measured at 3bf9b2c

**Result.** No valid run broke a promise, and the six large trials that [350](350-the-promises-checked-after-the-new-client.md) left open all passed.
People who are online in a wave are back in **4.45 s** at p99, against a target of 4 s, and all their downloads go on.
`slow-council`, `rough-crowd` and `slow-line` miss their targets too. `frozen-lines` and `rough-gateways-mute` are worse than before.
**With too few processors a wave collapses**, and thousands pay to leave sound relays. Someone who wrote none of the code made these runs.
[445](445-after-the-cuts.md) has later runs of this commit, and worse ones: 4.81 s for `wave`, and 1.42 s for `flash-crowd`.

Each is `go run ./cmd/varnia run scenarios/NAME.toml`, or `varnia promises --random 0 --only '^NAME$'` for a trial, on one virtual machine of 32 cores.
A run with fewer cores shared the machine with others, each on its own cores and in its own network namespace.

## Valid runs

Waits are in seconds, with one p99 for each run. Bold misses the target, or is worse than before. "Before" is from earlier runs on other machines, at or near 96af294.
No move was mistaken, unless the row says so.

| scenario | cores | p50 | p99 | target | before | stranded | relays known |
|---|---|---|---|---|---|---|---|
| `wave`, 2,400 online | 32 | 3.7 to 4.0 | **4.33, 4.44, 4.45** | 4 | 5.7 to 8.9 | all | 14.0% |
| the crowd beside them | | 1.07 | **2.23, 2.20, 2.40** | | 1.7 to 1.8 | 38 to 39% | |
| `flash-crowd --warmup 55s`, first crowd | 16 | 1.08 | 1.36 | 1.4 | 1.35 | 38% | 14.4% |
| `rough-crowd`, first crowd | 16 | 2.4 | **9.6, 9.5, 9.3** | 9 | 9.6 | 40 to 41% | 12.6% |
| its second crowd | | 2.8 to 2.9 | **10.4, 10.9, 10.7** | 9 | 10.2 | 68 to 71% | |
| `slow-council`, first crowd | 32, 24 | 76 | **95.8, 96.4** | 20 | 97 to 113 | all | no censor |
| `slow-line` | 10 | 11.0 to 11.2 | **21.0, 21.7** | 20 | 19.7 | 7% | no censor |
| `blips`: no voucher spent, where 5 are allowed | 8 to 10 | 0.55 | 2.05, 2.03, 2.05 | | 53 to 63 vouchers | 5% | no censor |
| `lost-carrier` | 10 | 0.43 | 3.65 | no worse | 3.6 | 20% | 0% |
| `frozen-lines`: **1,315 mistaken moves** | 16 | 43 | **588** | no worse | 182, at 99e9b2e | all | 0% |
| `cheap-attacks` | 16 | 1.07 | 1.12, 1.09 | no worse | 1.07 | 4% | 5.6% |
| `rough-gateways-mute`, both crowds | 16 | 3.0 and 3.3 | **10.6 and 12.1** | no worse | 10.4 and 10.1 | 38 and 69% | 12.5% |
| `rough-gateways-slow` | 16 | 3.0 and 3.5 | 10.3 and 12.4 | no worse | 10.7 and 13.6 | 37 and 70% | 12.5% |
| `rough-gateways-hostile` | 16 | 3.0 and 3.5 | 10.7 and 12.2 | no worse | 10.8 and 12.7 | 41 and 72% | 12.6% |
| `floods`, five crowds: 11 mistaken moves | 16 | 0.55 | 0.9 to 1.1; 5.5 with relays flooded | | | up to 1% | 23% of 40 |
| `poisoned` | 16 | 0.45 | 3.5 | | | 1% | 11.4% |
| `mute-site` | 16 | 0.56 | 4.0 | | | 6% | 13.3% |

In `wave`, all of the 236 to 240 interrupted downloads went on. Servers used 158 to 170 ms of processor time for each ask, against 117 to 121 at 96af294.
In `frozen-lines` one ask of 2,485 never connected. In `cheap-attacks` one server peaked at 1,180 MiB.

## Void runs

Asks began late in each. None counts, and each scenario but `flash-online` was then run again.

| scenario | cores | late by | what happened |
|---|---|---|---|
| `flash-online`, its first three minutes | 32 | 23 s | All cores were full from the wave to the end. 47% of those online connected, with 25,726 mistaken moves. P1 was violated 6,335 times and recovery 63 |
| `wave` | 32 | 17 s | The host withheld 621 core-seconds. 83% connected, with 12,589 mistaken moves. P1 378 times, P5 26 |
| `wave` | 32 | 142 s | The machine was paused for 9, 9 and 87 s. 8,348 mistaken moves. P1 2,611 times, P5 12, recovery 31 |
| `slow-council` | 16 | 39 s | 566 mistaken moves, and no violation |
| `blips` and `slow-line`, beside that run | 8 each | 6.7 and 6.6 s | `blips` violated P2 52 times: lookups begun at 62 s returned records that ended at 60 s |
| `frozen-lines` | 6 | 3.9 s | p50 185 s, 4,157 mistaken moves, and no violation |

**Pauses.** From the second `wave` on, a watcher compared the machine's clocks. In a pause the monotonic clock stood still, and the wall clock was stepped afterwards.
The network's time would then lag the checker's, which would explain P2 in `blips`. That run had no watcher, so this is inferred.
Stopping every process of `blips` for 7.3 s, with the clocks running, gave no violation. No pause was seen in `flash-online` or `frozen-lines`.

**Not traced:** the violations of P5, in which a home was given another relay while its own had no planned fault; and the waits in `frozen-lines`.

## 100,000 complaints

`cd bench && go run . wave` ran once, with seven members and the load on the same 32 cores, so at half the processors that the target of 10 s assumes.
97,198 were answered, the last after 24.9 s, and 2,802 were not. [291](291-a-wave-at-the-council.md) has 13.4 s on members of 8 cores.

## Not run

The whole of `flash-online`, which needs more than 32 cores. Three valid runs of any row but `wave`, `rough-crowd` and `blips`.
The kernel's own TCP, `quick-restarts` and `TestDownloadSurvivesItsRelays`. 96af294 was not run again.
