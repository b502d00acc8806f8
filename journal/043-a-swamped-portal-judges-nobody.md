# A swamped portal judges nobody

**Problem.** Two void runs on starved machines had portals taking live relays for dead. Void runs prove little, so we made a
valid one: `brief/rush.toml` on 69 one-core machines, with `--large 14 --portals 2`. The clients had processors to spare, and each
portal (1,000 relays) and gateway had one core, which it shared with its delaying proxy and the machine's network.

| a portal reports no relay gone while | P5 violations | refills | crowd connected |
|---|---|---|---|
| (as in 041: its patience only grows with lag, up to a limit) | 37 | 185 | 24% |
| a third of its routine probes of well relays take over 2.5 s (a first draft of 3b3a33e) | 66 | 227 | 36% |
| that, or the median member's ping has lately taken a second (d2c8338) | 0 | 0 | 10% |

One run each. P1's 30 s and `recovery` were broken thousands of times in all three, and P2 to P4, P6 and P7 never.

**Choice.** The last. It strands more people while the overload lasts, because no dead relay is replaced and no check gets a
verdict on one. But an overload that shows Sybils fresh relays is one that the censor would arrange, and time can be won back.

**Wrong guess.** That slow routine probes were the whole signal. They are in the simulated case, where only new connections
hang (`TestSwampedPortalLosesNoRelay`). On real machines the doubt first came 90 s into the run, and lapsed every 10 to 30 s. Our
reading is that congested trunks go quiet too, so few relays still "seem well" enough to count.

**Left.** A portal does not shed load, so a saturated one stays saturated. It logs its doubt, but there is no alert for it. The
ping rule has no test of its own but that run.
