# What the scanner counts

**Problem.** P8 needs a censor that tests it from outside, in the same runs as the faults.

**Measured,** with the population of `lost-carrier.toml`, one run each:

| | relays found, of 800 | ingresses found, of 2 | P8 violated |
|---|---|---|---|
| TLS and WebSocket, as before (no events, 40 s) | 800 | 2 | 10,429 times in 14,436 |
| `tcp` and `udp` (the whole scenario) | **0** | **0** | 0 times in 55,322 |

Before, every relay was blocked within a second, and none of 421 asks connected. Six broken builds are each caught, and their controls pass.

**A flight that never arrived.** Journal 150 says that a copy which arrives first is answered. The scanner meets this all the time: every flight that
`block_carrier` drops is one that it holds and the relay has not seen. It had to be given a rule.

| | |
|---|---|
| replay only flights that were answered | it hides a real weakness |
| replay all, and block whatever answers | no relay that answers a first flight could pass, so the check would tell a sound build from no broken one. Not run |
| **replay all; count a first answer apart, and a second as a violation** | it is the promise as worded, and the weakness has a figure |

That figure is large. In the run above **334 of 800 relays answered an intercepted flight**, and were not blocked for it. In a random schedule that blocked no carrier,
13 of 30 did: a client gives up on flights that are merely lost or slow. So "none found" means none to a scanner that does not sit in the path. One that does can
confirm any relay that it sees a client dial. It gains no address by that, only the knowledge that this server answers a message once and never again.
We know of no cure short of a server that answers strangers too, which is what `web` is. A scanner that races every flight was not built.

**Closing is judged apart from answering.** A crash closes a stranger's connection too, so a close is a violation only while the listener has no fault and no flood, and
the censor blocks nothing for it. Scanning stops before the run does, for the same reason.

**Where replays are made.** Each process replays flights that its own members sent, from the censor's addresses, so that no flight passes between processes. That gives the
scanner more than a border sees: relays' flights to ingresses, and portals' to relays in reserve.

**Not covered:** `web` relays, which the test country does not run; the desk; a timeout longer than the run; and what only packets show, such as
a reset against a FIN, or the kernel's own fingerprint.
