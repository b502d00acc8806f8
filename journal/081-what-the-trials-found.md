# What the trials found

Every run of `varnia promises`, in order, good or bad. Delay and loss are emulated and puzzles are cheap in all of them.
The fixes are in [090](090-bugs-found.md), and the latest full run is in [082](082-the-promises-checked.md).

| commit | where | trials | outcome |
|---|---|---|---|
| before e16e00c | 32 busy cores, 14 at once | 17 begun | Overloaded and stopped. Two ended void, one with a real breach of P2. In two more a process crashed: one in the client, one in the censor |
| a7f8ce3 and just before | 32 cores, 5 at once | 11 broken builds, 5 of faults | All 11 caught; all 5 passed |
| 8c466f7 | 32 cores, 6 at once | 12 | `hostile-gateway` broke P1 3 times, `relays-cut` P5 once. `portals-cut` replaced 8 sound relays, which the rule then allowed |
| 3f42842 | 22 small machines | 54, with 20 random | `hostile-gateway` broke P1 5 times; `relays-crash`, `relays-cut` and random 776604329 broke P5 4 times in all; random 881310527 broke P1 once. `poisoned` was void: it needs more than 8 cores. The two behind it on its machine had not reported. The flood on gateways sent 48% of its messages, which now voids a run |
| 0efb207 | 32 cores | 5 | `poisoned` passed, with all 18,138 asks connected. The new `clocks` broke P1 5 times and recovery 23 times |
| f60edf5 | 32 cores | 2 | `floods` passed at its full rate; so did 881310527 |
| e7c0901 | 32 cores | `portals-cut`, 10 random | Random 716777455 broke P5 4 times and 65679118 recovery once, by the bug already known |
| 1decca4 | 32 cores | the 6 that had last failed, and a broken build | All passed, unchanged |
| 7e3a9da | 32 cores, 9 of them busy | all 70 | No violation. `floods` was void: its sender fell behind. Alone, at a84fd92, it passed |
| 86e8f80 | 32 cores | all 70 | Random 224569308 broke P5 once: of two relays standing by, the one that nobody knew was put in service. The other 69 passed |
| 3b3a33e | 32 cores | all 71 begun | Stopped after three minutes, to take in the fix for that. None had ended |
| 42523e3 | 32 cores | all 71 | See [082](082-the-promises-checked.md) |

No test's seed, timing, workload or limit was changed after it failed. One rule was loosened and put back: see
[080](080-judging-from-outside.md).

**Real loss of power** (`scenarios/power-loss.toml` on 30 machines, at 3f42842): three single machines, then all 26 that held
nodes, relays and clients, then one with two council members, then five of the seven members at once. No violation in
18,907 checks of P1, and all 286 identities that checked in were there. All 10,524 background asks connected, with a p99 of 3.6 s.

**Still missed.** In `greedy`, 1.6%, 1.6%, 1.7%, none, 1.2% and 1.0% of asks never connected, in its six runs. The censor knocks
out relays until all 100 have been seated, and with no reserve and a lane under attack, re-hops are refused with a hint. That
breaks no promise, but the design had said that nobody is refused for lack of relays. See `docs/threat-model.md`.
