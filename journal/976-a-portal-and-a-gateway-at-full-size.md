# 976: A portal and a gateway at full size

**Problem.** The guide's sizes were estimates. `bench`'s `portal` and `gateway` now run the shipped program among stand-ins, on loopback.
The portal has no sibling and no downloads, and its clients reach their relays in memory. Floods replay one ClientHello, and ignore hints.

## The portal

With 2,500 relays, 25,000 sessions and four cores, three runs of each, in turn. This was before the tunnel had its own multiplexer.

| | before | with [pacing](975-overload-that-fed-itself.md) and the lobby |
|---|---|---|
| 8,333 come back in a second: p99 | 4.0 to 5.3 s | 5.2 to 6.5 s |
| 500 dead reported: p99 | 4.2 to 5.4 s | 2.9 to 5.7 s |
| 333 blocked vouched for: p99 | 4.5 to 6.2 s | 3.0 to 5.8 s |
| handshakes a second, at the peak | 5,000 to 6,300 | 5,500 to 6,700 |
| of that, at ten times | 9, 20 and 52% | 4, 5 and 20% |

So at full size those two gained nothing that can be told from noise. A refusal costs a sixth of a handshake, so the crowd must be held at the relays. But a relay held back only once it was refused.
When refusals came late, the relays sent everything, which made them later.

- **The lobby** refuses at once whoever would wait over about 0.1 s, and not after 0.2 s.
- **The brake:** a relay that has been refused forwards three clients, and two more for each answer.

| a quarter of that on one core, one run each | crowd: p99 | CPU seconds | served a second at ten times | of the peak | unanswered |
|---|---|---|---|---|---|
| before | 8.4 s | 10.7 | 100 | 8% | 13% |
| pacing and the lobby | 6.3 s | 5.4 | 607 | 49% | 1% |
| a brake of one client, and half the budget | 22.9 s | 16.0 | 942 | 65% | 0 |
| a brake of three, and half the budget | 11.7 s | 10.8 | 756 | 73% | 0 |
| the new multiplexer, and no brake | 6.1 s | 7.0 | 810 | its peak was misjudged, so this is six times | 0 |
| as shipped | 5.6 s | 5.5 | 985 | 75% | 0 |

At 2d9550a4, once, the full size on only two cores kept 57% of its peak at twice that and 69% at ten times, with 0.1% unanswered, and served all a second later. That misses 80%. The crowd's p99 was 26 s there, with only three cores for the stand-ins. Four cores were not run again.

A portal's refusal carries no time. The client's own doubling stands in for a hint, and makes the tail.

## The gateway

On two cores, 10,000 people who each shake hands and make eight requests were done at a p99 of 19 to 23 s, in six runs. Each cost 2.9 to 3.4 ms and 100 KB.
At ten times its peak it kept 45 to 70% of requests, and 30 to 52% of handshakes. It served everything again a second after.

**That misses 80%.** Refusing costs HTTP/2 or the kernel much of what serving does. Leaving connections unaccepted would be free, but then one address could fill the kernel's queue for all, so it was not built. A front must limit the rate.

| tried, on one core | requests a second | CPU seconds for 2,000 people |
|---|---|---|
| before | 2,880 (3,790 in an earlier run) | 5.8 |
| frames to a server joined for 2 ms | 3,910 | 5.1 |
| and `GOGC=200`, with 30% more memory: dropped | 3,880 | 5.2 |
| joined only while four calls are open, so that calls in sequence are not slowed: shipped | 3,280 | 5.0 |

## Ceilings

| | was | is |
|---|---|---|
| connections kept by 64 gateways | 393,216 | 786,432 |
| nodes connected to a gateway; to a portal | 11,000; 8,192 | the largest directory |
| a gateway's hint for a request | 1 to 3 s, and clients took it for 2 s | follows the backlog, up to 30 s |

A portal still follows at most 131,072 of one operator's relays, counting those that have lately gone. So 100,000 relays with Varnia's churn need two operators.
