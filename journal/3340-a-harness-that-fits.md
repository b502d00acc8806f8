# 3340: a harness that fits the country into 2,048 cores

**Problem.** [2962](2962-all-of-surge.md)'s run was void. Its servers got four of their eight cores, its gateways were full, and a few starved hosts lost their probes and their clocks.
**Result.** Much of a host's time went on waking its processors. Timers that may be late save a third of the calm, and servers whose peaks differ now share hosts. No rule of the checker changed.
It was not enough: [the next whole run](3341-the-country-again.md) was void too.

**The questions, each written before its run.** Each ran a fifteenth of `surge-short` on hosts of eight cores, with the product at fee3cec7.

1. Why does a server get four of its eight cores, and what else takes the phones' machines? One machine has no tunnel, so it cannot say.
   We expect a quarter for the tunnel. Half of the hosts get huge pages, which we expect to save a tenth.
2. The first showed 80,000 switches of thread a second on every host, and more time in the kernel than in the programs. Do coarser timers and fewer threads save that, and do gateways and lifelines fit beside portals?
   We expect a fifth less processor time in calm, and half of the switches.
3. The whole is to have 70 portals, 42 gateways and 28 lifelines, and has so many nodes that gateways keep no connections to them. Do so many servers work together, and what does each cost when idle?
   We expect a tenth of a core for each portal.

| one run each | hosts | gateways; portals; lifelines | median speed | core-hours | verdict | a relay: within 15 s; p99 | any path within 8 s |
|---|---|---|---|---|---|---|---|
| 1 | 20 | 2; 3; 1 | 0.78 | 10 | valid and clean | 97.1%; 18.3 s | 100% |
| 2 | 17 | 3; 5; 2, in pairs | 1.03 | 8 | valid and clean | 99.5%; 14.2 s | 100% |
| 3, with 1,500 nodes | 20 | 42; 70; 28, on nine hosts | 1.00 | 10 | valid and clean | 90.9%; 21.7 s | 99.5% |

The second's hosts were a third faster than the first's, so the two do not measure the changes. Hosts within one run do.

## Where eight cores go

In the first run, over the 12 s after the wave:

| cores | the programs | Varnia's proxy | the tunnel, with the kernel's threads for it | taken by the host | idle |
|---|---|---|---|---|---|
| a portal's host | 2.2 to 2.4 | 1.0 | 0.9 | 1.0 to 1.6 | 2.6 to 3.1 |
| a gateway's | 1.5, but 4.0 to 4.5 in one second | 0.3 | 0.9 | 1.4 to 1.5 | 3.9 |
| one of phones | 3.0 to 4.1 | | 0.7 to 1.0 | 0.2 to 5.2 | 0.4 to 3.6 |

The first three columns include some of the fourth. So a server that is full has about four cores, since the proxy, the tunnel and the host take the rest. `GOMAXPROCS` is not the cause.
But a gateway is full for only two seconds, and a lifeline for five. A portal's highest peak comes at 7 to 10 s.

**What a host takes follows how often a machine wakes.** One that ran a member at 0.15 cores lost 2.4, with 4,000 interrupts a second. Another lost 0.05 with 65,000. When both spin they lose far less.
Each interrupt is a timer, or one thread waking another. Go's runtime naps for 3 to 20 µs whenever a process has any work, and these processes always have a little.

## Each change

| | what it gained |
|---|---|
| **Timers may be late,** by 3 ms in phones, relays, nodes and the proxy, and by 1 ms in portals, gateways and lifelines | See below. It can only lengthen waits |
| Two threads for phones and relays, and one for the proxy | Nothing, beside the timers. Not kept |
| Huge pages, as most distributions have by default | A portal's 9,000 page faults a second went. Its time in the wave was 2.17 cores against 2.24 and 2.39. The phones' was within the noise. It is a setting of the host, and not in Varnia |
| **Each portal shares a host with a gateway or a lifeline,** which yields to it | On the same number of hosts a gateway's burst has twice the processors. A portal has 1.1 cores of work in the wave, so it can outlast a host that takes two thirds. The second run's lifelines shed 0.02 calls a person, against 0.17 |
| The proxy answers SOCKS ahead, reads it in one call, and sets no keep-alives | Not measured alone |
| **Hosts probe together,** for 6 s, and what is taken from them counts four times | In the second run the three hosts that lost over 2 cores in calm had lost 7 to 41% while spinning. In the first, three of five such had lost 6% or more. So it finds many, and not all |
| **A weak host gets fewer relays and nodes,** as well as fewer people | In the third run the weakest host's relays fell behind in the warm-up, and 5.6% of all people began on a lifeline. Not measured afterwards |
| **Slow echoes are waited out.** A clock is logged at the next quick one, or after a minute, or at once if it has jumped | The checker still takes the worse of the measurements on either side of each moment, and still wants 300 ms |

| in calm, in the second run | hosts of phones | phones, cores | relays, cores | switches a second | a portal's host: portal; proxy |
|---|---|---|---|---|---|
| the usual 50 µs | 3 | 0.78 to 1.04 | 0.51 to 0.59 | 87,000 to 109,000 | 0.67; 0.32 |
| 1 ms | 2 | 0.60 and 0.76 | 0.35 and 0.41 | 64,000 and 78,000 | 0.55; 0.19 |
| 1 ms, and fewer threads | 1 | 0.65 | 0.38 | 63,000 | 0.68; 0.18 |
| 3 ms, and fewer threads | 2 | 0.47 and 0.50 | 0.30 and 0.31 | 58,000 and 60,000 | 0.49; 0.16 |

Those are the hosts that had the usual share, and lost a core at most. In the wave the phones gain less: 2.1 cores against 2.1 to 2.5.

## Wrong guesses, and what was not tried

- **The phones' collector.** The table's "garbage" counts allocating and growing stacks too. The collector was [4%](2960-the-whole-country-in-real-time.md), so more memory would buy little.
- **A portal's fixed cost** is 0.025 cores, not 0.1. Seventy of them cost each member about 0.2 cores.
- **We took it that the warm-up does not show which host will be bad.** What eleven hosts lost while their nodes started, and what they lost 100 s later, were hardly related. So there are no spares. **That was wrong:** among 168 hosts, [the worst four did show there](3341-the-country-again.md#what-stands-in-the-way).
- The third run's moves took 2.2 s, against 0.9. Each member shared its host and disk with fifteen servers, and the phones' hosts were fuller. We did not tell those apart.
- **Keeping idle processors spinning** might win back what hosts take. These machines are set not to, and it would take the cycles from their neighbours. It was not tried.
