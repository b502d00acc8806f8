# Which stamp a dialer sends

**Problem.** A relay answers only flights stamped within its present run ([journal 150](150-no-flight-is-answered-twice.md)), and a dialer tried three guesses about a second
apart. But a client gives up on a silent address after one second, and over UDP a refusal is silence. For a minute after a restart, the first guess is wrong even on a perfect clock.
So a restart would look like a block, and cost a voucher. We found this by reading the race, and did not run it.

**Options.** Only the last was built.

| | what is wrong with it |
|---|---|
| wait for all three guesses | about 3 s more for everyone who really is blocked |
| send them all at once | three times the handshakes and bytes, for a rare case |
| take any stamp after the start | flights from a fast clock can be replayed after a restart, for as long as it is fast |
| the latest time that has certainly passed, less a margin | a small margin fails for good on a relay whose clock is behind by more; a large one is deafness after each restart |
| **that time, with 2 s of leeway at the relay** | a stamp that uses the leeway can be answered again, if a restart takes less than it used |

**Choice.** A client that has heard from the council or a portal knows a time that has certainly passed. Any verdict of "blocked" comes from the council, so the dial that follows
the verdict has such a stamp, and that dial decides. The leeway gives a censor nothing new: without it the same flight would be refused, and answered when replayed after the restart.
Every third dial uses the registration's time instead, in case the relay's clock is the wrong one. A portal stamps with its own clock, which its relays follow.

**A relay is deaf until it is told the time.** A machine that boots with a slow clock would otherwise answer replays from its last run. The first briefing would race the portal's first probe,
so the `Welcome` has the time too, as the desk's `Decision` does.

**Measured** with `scenarios/promises/quick-restarts.toml`, once each. Half the relays restart, five times, mostly within 0.3 s, and twice with wrong clocks. Many clients are hours out.

| | asks that connected | p50 | p99 | paid to leave a relay |
|---|---|---|---|---|
| the old carrier (0106595) | all 2,102 | 0.70 s | 1.45 s | 0 |
| `tcp` and `udp` | all 2,102 | 0.54 s | **1.97 s** | 0 |

The p99 is worse, and was 2.28 s in a second run. We think that is the relays with wrong clocks: the ingress ignores them, and they wait 2 s before they ask a desk. We did not confirm it.
Those clients had been told the time once. `TestARestartedRelayIsNotTakenForBlocked` has one that has not.

**Limits.**
- A phone that has rebooted with a wrong clock cannot reach a relay that has restarted since its last lookup, until it reaches a gateway.
- A relay that restarts while its portal has a wrong clock and no council takes that time, and most clients cannot reach it until the portal is put right.
