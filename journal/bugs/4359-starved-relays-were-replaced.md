# 4359: running relays on starved machines were replaced (also 4200, 4361 and 4366)

**Found** as 397 violations of P5 in [the whole country](../3341-the-country-again.md). A model that starved real relays beside busy loops then lost 8 of 10, each unheard for 5 to 33 s.

**Cause.** Silence was evidence whoever was failing to run. A relay's word that it was short of processors delayed every verdict but that on silence, and was the same message as "full". It came from one timer a second that had to be 0.5 s late, which missed short stalls and regular ones (4200). A portal noticed only ticks that were 0.25 s late, and then merely asked for six rounds in place of four.

**Fix.**

- One meter in `internal/host` serves a process. It checks at irregular times, 50 ms apart on average, counts lateness of 50 ms or more, and reads the kernel's drops each second. Less is not counted, since phones put timers off by up to 40 ms. A fifth of a period, or 0.5 s on end, is starvation.
- A starved relay says so, with or without drops. Its clients' failures then do not count, and its silence has 45 s, or four times its last stall.
- The first stall may come with no warning. But the kernel of a process that gets no processor still acknowledges the portal's ping, and that of a dead machine does not. That counts as the relay's word. A proxy in front of the ingress would acknowledge for every dead relay, so it counts only if the socket's round trip is at least half of the relay's own, and 1 ms.
- A starved portal counts no silence, and tells a sibling of none. A refusal is an answer, and still counts.
- The 4 minutes after which a portal that can judge nothing gives up are no evidence, and only keep people from paying at 5. So for a relay in service they now wait until somebody asks (4361). If people do ask, the choice is a relay or their vouchers, and it stays as it was.
- A line that is too full for handshakes also keeps clients' failures from counting (4366).
- Each verdict on a relay in service is logged with its evidence.

**The first form was far too ready.** One word of starvation counted for a minute. In `wave` the relays stall once as they start, and so the dead were found after 45 s: the p99 for a relay went from 9 s to 46 in three pairs of runs. The new log showed it at once, with a word that was 43 s older than each death.
The word must now have lasted 2 s, or follow a stall that the portal saw, and counts for 5 s. Three relays of 19 were still slow to be found: Varnia's dead keep a living kernel, and those were no distance from their portal. Hence the 1 ms. An uplink that has closed is no sign of death, since a starved relay's does too.

| not built | why |
|---|---|
| The whole 4 minutes for a first silence | A relay that has hung, or has died after one stall, would hold its people past the minute. No measured silence was over 33 s |
| A meter for each client or relay | Varnia runs thousands in a process, and each would wake 20 times a second |
| The meter in place of the portal's tick for pacing | The tick also sees waits for the portal's own lock. Only evidence goes by the meter |

**Cost.** A relay that hangs, or loses power while it is starved, is replaced after 45 s and not 5. A starved portal takes 30 s over a silent death, or 4 minutes with no sound sibling. People who are truly blocked from a relay that stays starved are on the lifeline for 5 minutes. A hostile relay could claim as much before.

**Not mended.** Founding relays that have never attached are still given up after 70 s. 374 of the 397 were in the warm-up, and how many were those is not known.

**Tests.** `TestARelayThatIsKnownToBeStarvedIsKept` and its neighbours, `TestAnIngressSeesWhetherARelaysMachineAcknowledges`, `internal/host/meter_test.go`, and on real processes `TestStarvationCostsNoVoucherAndNoRelay`, which fails on 259a0610 at its stall of 12 s. Its stalls of up to 4 s and its 30 s beside busy loops passed there too, in one run.
A trial in Varnia was built and deleted, since it passed on 259a0610: its relays share a process, so they all stall together, and a portal that hears none blames none. The transcript `all-silent` now loses only the relay that is asked about.
