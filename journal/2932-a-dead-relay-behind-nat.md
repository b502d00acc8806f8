# 2932: A dead relay behind NAT (limit 421)

**Problem.** Most volunteers are behind NAT, and the people of one who died waited 27 s. A sibling can dial an open relay, which shows a lost path from a death. It cannot dial one behind NAT, so the portal gave that 20 s to come back by itself.

**The floor.** A router that forgets its mappings drops whatever comes from outside, from the portal, a sibling or a client. Until the relay sends something, no party can tell that from its death. So no witness helps, in any design, and the wait is the longest that a sound relay takes to return:

    max(its idle time + its patience, a passing fault + its next try) + attaching

A passing fault has 5 s, and attaching takes four or five round trips. So the floor is about 5.3 s at 40 ms, if the relay pings and tries without pause.

| the relay's part | before | now |
|---|---|---|
| idle time before a ping | 3 to 8 s | 0.8 to 2.5 s |
| patience for the answer | 1.5 s, or up to 6 s after false alarms | 1.5 s, or 2.25 s |
| the next try while its line is down | TCP's, 1 s and 3 s later; then up to 4 s more | a bare connection every 0.4 s, and one handshake once that works |
| so the portal waits | 20 s | 7 s and two of its round trips |

The 1.3 s that are left over are slack for a far sibling, which must also tell the council. The 20 s remain at a portal that has just started. One that has been in trouble counts the 7 s from its end.

| not built | why |
|---|---|
| Keep a hole open to two siblings, so that they can dial | That covers a lost path, but not a router that forgets |
| Ping closely only while in service | A relay in the reserve would need the 20 s, or lose six hours of probation by a mistake. So after a die-off the dead ones would still be drawn as successors |
| Take the reserve's silent relays out of the draw after 2 s | The ledger has no such state: leaving the reserve starts probation again |
| Repeat the whole handshake every 0.4 s | A portal that is silent because it is overloaded would get five times the handshakes |

A successor that had yet to register used to have a shorter time than the rest. That state is gone.

**Measured** on real processes, with 60% of the relays behind NAT: the wait for a relay, at p50 and p99. Each is one run on four busy cores, and nobody paid or lost a sound relay.

| | before | this change alone | with [2931](2931-when-a-dead-relays-time-begins.md) too |
|---|---|---|---|
| 200 relays, a tenth dying | 27.5 s; 29.0 s | 11.3 s; 12.2 s | |
| 100 relays, 15% dying | 25.4 s; 26.4 s | | **9.5 s; 9.9 s** |

The first form waited four of the relay's round trips, and the last waits two. Of the 2.6 s by which it trails an open relay, 2 s are this wait, and the rest is the client's punching.

**Cost.** An idle relay sends about three times the pings: 0.5 GB a month, and 1% of a core for a portal's 750, both by computation. A router that is down for between 5 s and about 17 s now costs its relay the seat, as it always did for an open one.

**Tests.** `TestARouterThatForgetsItsConnectionsCostsNoRelay` drops or resets the old connections, after outages of up to 4.9 s, on round trips of up to 0.3 s. It passes without the bare connections too, since TCP's own tries leave just enough time there. They are for a round that ends as the outage does, after which the relay checks its line for 2 s, and have a test of their own. `TestDeathsAfterRegisteringCostOnlyTime` demanded 20 to 45 s for each death, and now demands 7 to 12.

## Switched off

A test of a slow sibling then replaced a sound relay in 5 worlds of 12, where 20 s had replaced none ([3120](bugs/3120-trying-to-break-quick-verdicts.md)). Siblings are slowest in a wave, and we do not buy a shorter wait with a revealed relay.
So relays no longer claim to be prompt (`claimPrompt`), the tests have their old times again, and a dead relay behind NAT takes about 25 s as before. The quicker pings and knocks stay.
What is missing is the sibling's word that a relay's handshake has begun, or that it is itself too busy to tell. With that the 7 s could stand.
Switching it off showed that the 7 s had hidden the loss of another rule: a successor that has yet to register gets no time to fail over. Three deaths in a row took 62 s. That rule is back, and they take 32.
