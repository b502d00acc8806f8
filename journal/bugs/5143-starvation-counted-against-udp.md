# 5143: time in which a client was starved counted against its relay on UDP

**Found by** [the whole country's run](../5144-the-country-on-revision-5.md), in which four people paid to leave sound relays. It came from [5240](../5240-a-stall-delays-and-loses-nothing.md), and was never released.

**How it showed.** All four were in one process, on a host that took 30 to 50% of its time, and had relays on `udp`. Pages there had been taking 3 to 10 s. Each paid after a fault of 6.2 to 6.6 s, of which its meter had lost 1.2 to 1.8, and had been starved until 2.5 to 3.5 s before. Its controls were prompt, and no counter showed a drop.

**Cause.** 5240 counted starved time towards a fault's 5 s on UDP, once 2 s had been free of starvation, if the machine's counters showed no drop. It named what that gave up, and knew of no machine that loses datagrams so. That bought time with a voucher.

**Fix.** On UDP all starved time is left out, and the rest is added up. A trial counts only if the client was not starved while it waited for the answer. The constant of 2 s is gone.

| on the fake clock, `udp` | 5240 | starved time left out | and only trials since the last stall | **and only trials that met no stall** |
|---|---|---|---|---|
| worlds of 500 that pay, with starvation inside a passing fault | 174 | 0 | 0 | 0 |
| the same, with starvation just after one | | 8 | | 0 |
| the first decision with a stall every 3 s; the second, s | 7.5; 7 | 8.5; 9 | over 60 | 8.5; 9 |
| the first with two bursts of 2.5 s | 7 | 12 | 12 | 12 |

The times are the worst of ten worlds, rounded up to half a second. Relays on TCP are as before.

**Cost.** People on `udp` whose phones are starved in a wave wait as much longer as that lasts. So the whole country's 90.0% with a relay in 15 s is too high for this code.

**Not shown** is that the four would now have kept their relays. They would have waited about 2 s more, and their host was starved for 4 s more. A host that loses datagrams while a process on it runs well is limit 324. So bug 2963 stays open.

**Tests.** Two promises of the random worlds: "nor for one on both sides of its own starvation", and "nor for one whose end its starvation hides".
