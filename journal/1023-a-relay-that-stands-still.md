# 1023: A relay that stands still

A live relay that got no processor for about 2 s was found gone and replaced, against P5 ([1021](1021-other-wasted-vouchers.md)). A second witness does not help, since it misses such a relay too.

**The rule.** A relay that still has its uplink, and whose port does not refuse, gets no quick verdict until it has owed an answer for `timing.Settle`. That needs no new state or timer.

| in the simulation | before | after |
|---|---|---|
| it stands still once, for 3 or 4.95 s, or for 2 s while watched | replaced | kept |
| it dies in silence | gone in 1.5 s | 5.0 s |
| its port refuses, or its uplink ends | under 1.7 s | under 1.7 s |
| it stands still for 3 to 4.95 s again and again, serving up to 4 s between | 1.75 s | 26 to 31 s |

The last row is a hostile relay's best use of the rule. Its trial goes on across the pauses. One that serves for 9 s between them is kept, and its portal's facts then cover 8 s on end.

**The cost.** `wave` cut to 80 relays, 294 people online and 50 s, on three cores, once each. Neither run broke a promise, or moved anyone by mistake.

| | before | after |
|---|---|---|
| 65 online and cut off: p50; p99 | 5.74 s; 8.00 s | 8.60 s; 8.98 s |
| the crowd of 60: p99 | 7.64 s | 7.26 s |
| 52 background asks: p99 | 6.07 s | 9.42 s |
| asks that used the lifeline | 32 | 78 |

A dead relay's users now wait past `timing.LifelineAfter`, so a die-off loads the lifelines as a block does. That was not measured at scale.

**Slow relays are still replaced** ([1010](1010-the-whole-country.md)). By reading, one that is heard on its uplink, but whose handshakes keep stopping for 2.5 s, is given up after 20 s.
A hostile relay that holds its users looks the same, so that wait must stay well under the minute. Those relays were starved for nearly two. A longer wait was not tried.

**Tests.** Bounds on replacing a silent relay grew by 3 to 3.5 s, and those on a refused port did not. That was checked independently. Two needed more:

- The 5 s hid the planted flaw "a relay's own lag is ignored". A new fault, in which slow relays also lose their uplinks, catches it again.
- `TestALateRegistrationWinsASuccessorNoTime` took a successor to exist 5 s after a silent death. It now waits for one, and still allows only the minute.
