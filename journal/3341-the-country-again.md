# 3341: the whole country again

**Result: `surge` is void again, not clean, and further from both targets.** At aa33e58b 84.2% had traffic within 8 s, and 51.3% a relay within 15. [2962](2962-all-of-surge.md) had 92.1% and 64.3%.
People now decide to move sooner, but the move took 7 s, since two members' hosts were starved while a third was down. **99 people paid to leave a sound relay.**
The run on failing machines is now valid and clean. That of 600,000 is void, but gave no wrong answer.

**The questions, each written before its run.**

1. Most volunteers are behind NAT, which no real machine has yet imitated. Does a fifteenth with 60% of them so come through valid and clean, with the mends that followed 2962?
   We expect a clean run, all with traffic in 8 s, and 80% with a relay in 15, since a dead relay behind NAT is given 20 s.
2. Is the code that is to run the whole clean on real machines? The same fifteenth without NAT. We expect it clean, with 99% in 15 s.
3. Is all of `surge` now valid, and does it meet its targets? No smaller run fills the council, or has so many chances of a bad host.
   We expect a valid run with a few violations on starved hosts, 98% with traffic in 8 s, and 88% with a relay in 15. The council should set the usual wait, and second rounds the miss.
4. Do real gateways, portals and relays move 99% of 600,000 in 30 s, given enough generators? [2901](2901-five-times-the-wave.md) had 16, and this has 56, with 40 gateways, 16 portals and twice the relays' machines.
   We expect 90% in 30 s, set by the council, and a few generators late on bad hosts, which would void it.
5. Is [2961](2961-ten-thousand-nodes-on-failing-machines.md)'s run valid and clean with 133 nodes on eight cores, where it had 250 on four? The faults are the same. We expect so.

| one run each | commit | hosts; median speed | core-hours | verdict | a relay: within 15 s; p50; p99 | any path: within 8 s; p50 |
|---|---|---|---|---|---|---|
| 1. a fifteenth, 60% behind NAT | 7967697d | 16; 0.83 | 9 | valid and clean | 77.4%; 9.4 s; 29.6 s | 100%; 3.2 s |
| 2. a fifteenth | aa33e58b | 16; 0.75 | 9 | valid and clean | 96.4%; 8.9 s; 16.2 s | 100%; 3.3 s |
| 3. all of `surge`: a first start | aa33e58b | 246 | 255 | **given up** 20 s before the wave | | |
| a second start | aa33e58b | 238 | 71 | **given up** before the warm-up | | |
| **the third** | aa33e58b | 238; 0.73 | 363 | **void, and not clean** | 51.3%; 14.9 s; 55.2 s | 84.2%; 4.5 s |
| 4. [600,000 at the servers](#five-times-the-wave) | d2994b00 | 131 | 109 | **void**; no wrong answer | 65% in 30 s | |
| 5. [failing machines](#failing-machines) | d18abeba | 85 | 93 | valid and clean | | |

Another 13 core-hours went on hosts that were started for a build that had failed.

**The fifteenths** had 3 gateways, 5 portals, 2 lifelines and 4 members on five hosts. Behind NAT, those whose relay died took 21.9 s at the median, and two of 7,937 were still without one when their 40 s ended.
Without NAT, 2.8% moved twice, and took 15.7 s. So even there second rounds alone miss the 99%.

## Three starts

All were on the same 256 hosts. The first had [3340](3340-a-harness-that-fits.md)'s layout, and left out the ten slowest. At time zero five hosts had connected only 48 to 92% of their people, so we stopped it.
We then multiplied the probes of the 22 hosts that had lost most in that warm-up by 0.4, and of 16 more by 0.78. In the second start the first host, by which all clocks are measured, had a power of 1.9. The third had another first host:

    DROP=18 PORTALS=62 GATEWAYS=38 LIFELINES=24 country.sh host BIN DIR HOSTS INDEX --warmup 175s --profile 15s --overfull

No start was judged by its wave, and no host was left out after time zero. The scenario and the checker are unchanged.

**It is void** because links failed unplanned for 29.6% of the run. All were of five hosts of phones, which had connected only 31 to 91% of their people by time zero. None of them was among the first start's five.
Clocks were known to within 137 ms, against 2.1 s in 2962.

## Why a move took 7 s

Five of seven members must answer. Member 6 was down from 3 s, as the scenario says. The hosts of members 3 and 5 had been among the seven fastest in the probe, and now took 34 to 79% of their time.

| in the second that ended at | 7 | 8 | 9 | 10 | 11 | 12 | 13 | 14 | 15 |
|---|---|---|---|---|---|---|---|---|---|
| moves applied by each of four sound members | 16 | 8,880 | 15,104 | 0 | 43,656 | 2,400 | 2,864 | 2,776 | 4,728 |
| by member 3 | 16 | 8,880 | 0 | 15,104 | 28,672 | 17,384 | 2,864 | 2,776 | 2,752 |
| by member 5 | 0 | 0 | 0 | 8,896 | 15,104 | 28,672 | 17,384 | 5,640 | 4,728 |
| requests shed by member 3 | 0 | 32 | 3,752 | 9,128 | 664 | 1,704 | 7,160 | 496 | 0 |
| by member 5 | 0 | 0 | 0 | 12,328 | 15,032 | 68,304 | 18,920 | 12,192 | 0 |
| new connections to gateways | 4,040 | 3,272 | 4,160 | 3,520 | 3,544 | 17,296 | 22,000 | 13,664 | 6,352 |

The four sound members shed nothing, and were 45 to 77% busy. Half of the movers had decided by 7.1 s, and the council had made 68,000 moves by 11 s. But half had their answer only at 14.4 s.
So about 3.5 s went on deciding, and as long again on getting a fifth answer. The burst of connections at 12 to 14 s is, by inference, the second copies of moves that had waited 5 s.

**Could this round's changes be a cause? We cannot tell.**

- **The grace for a gateway** may be. In small runs it cut the moves that are sent twice from 99% to 4%. An early copy also gives a member that shed the first another chance, and now that comes later. No run compares the two with starved members.
- **Prepared homes** show no sign of it. The members that were not starved had processors to spare, and made those 68,000 moves in four seconds. Blocks were not traced.

If every move had taken 1 s, and nothing else had changed, 79% would have met the 15 s. That is a computation, and no result.

| | people | over 15 s for a relay | over 8 s by any path |
|---|---|---|---|
| on the five hosts | 4,543 | 3,916 | 3,081 |
| others who moved once | 71,631 | **42,614** | 10,047 |
| others who moved twice or more | 6,483 | 6,483 | 872 |
| others who did not move | 35,797 | 4,719 | 4,771 |

**What improved.** People decided at 7.1 s, against 9.5. They made 1.5 dials to gateways against 3.0, and gateways shed 0.10 requests a person against 0.68. The busiest 5 s took 940 cores against 1,180.
**What did not.** Lifelines shed 0.25 calls a person against 0.12, and traffic by any path came later. Gateways and lifelines waited for a processor over half of the time, so making them yield to portals may have been a mistake.

## The violations

| promise | checked | violated | traced to |
|---|---|---|---|
| P1 | 561,051 | **1,678** | Lookups of over 30 s. 1,637 were on the five hosts, and 1,041 began in the warm-up |
| P5 | 789,215 | **397** | Running relays that were replaced. 391 were on the five hosts, and 374 in the warm-up |
| `recovery` | 587,290 | **5** | `udp` relays on host 130 that were replaced at 191 to 211 s, while a portal restarted. None was that portal's |
| `vouchers` | 146,503 | **99** | See below |
| P2; P3; P4; P6; P7; `identities` | 6,000,000 | none | |

### Bug 2963 is not closed

This code had [3220](bugs/3220-dials-that-never-left.md)'s fix, and not yet [3550](bugs/3550-trying-to-break-the-new-rules-for-paying.md)'s.

| paid to leave a sound relay | carrier | when | where |
|---|---|---|---|
| 79 | `udp` | 193 to 219 s | People on host 130. Its own host was taking up to 70% of it, and no probe of its links failed |
| 17 | `udp` | before the wave, or in its first seconds | People on two of the five hosts, which did lose probes |
| 3 | two `udp`, one `tcp` | | People elsewhere, whose relays were on host 130 or on two of the five |

The 79 left relays on only 17 of 168 hosts, and 28 of them on two. A fault in the client would not choose among hosts. So the tunnels between host 130 and those may have stalled for over 5 s, which [limit 324](../docs/limits.md) lets people pay for.
**That is not shown.** Three of the 17 were probed from there, and lost no six probes in a row. But a probe that comes late counts as answered, and its delay is not recorded.

## What stands in the way

1. **One starved member too many.** With one down, the council waits for its fifth quickest, and clients ask again late. Here that was most of the miss.
2. **Hosts that turn bad.** Between the first start and the third, the median power fell from 6.0 to 5.6. The good hosts had 3,250 people each, where [2711](2711-varnia-on-real-machines.md) found 2,200 just enough.
3. **Our wrong guess, that the warm-up predicts nothing.** Four of the five were the four that lost most while their nodes started, 60 to 65% against a median of 15%. That was before any person arrived. The two members' hosts showed it later in the warm-up.
   A spinning probe had given those four three or four portions of four. So the next harness should choose hosts by 20 s of work that sleeps and wakes, and move members and people until shortly before time zero.
4. **Second rounds,** which are 2.8 to 5.6% of people, and mostly miss the 15 s.

## Five times the wave

The command was [2901](2901-five-times-the-wave.md)'s, with `-fault "8s kill 0 0"`. There were 7 members, 40 gateways, 16 portals, 12 hosts of relays and 56 generators, and none was probed first.

| | now | 2901 |
|---|---|---|
| generators that were over 0.5 s late, which voids it | **12 of 56,** by up to 2.7 s | 16 of 16, by up to 32 s |
| moved within 30 s; within 45 s | **65%**; all 600,000 | 77%; 95% |
| each generator's p50; p99 | 25 to 29 s; 37 to 39 s | 18 to 30 s; 35 to 37 s |
| answers counted as wrong | none of 9.7 million | 5,505 of 12 million |
| processor time for a person: gateways; portals; each member | 3.6 ms; 1.1 ms; 0.20 to 0.27 ms | 3.1 ms; 1.4 ms; 0.26 to 0.28 ms |

From 15 s until 40, 19,000 to 27,000 people a second had their answers. Members were 77 to 91% busy, of which their hosts took 8 to 42%. So the council sets the pace, and 99% in 30 s needs about 25,000 a second from 6 s on. It made under 7,000 until 15 s.
All 15,000 relays were ready, and no live one was replaced. That fits 2901's guess that its wrong answers came from an overloaded host of relays, which had twice as many then.

## Failing machines

The scenario, the command and the faults were [2961](2961-ten-thousand-nodes-on-failing-machines.md)'s, but each fault came 10 s later. There were 75 hosts of nodes, with 133 on each.

| P1 | P2 | P3 | P4 | P5 | `recovery` | `vouchers` | P6; P7; `identities` |
|---|---|---|---|---|---|---|---|
| 3,546 | 11,354 | 15,252 | 5,030 | 13,506 | 12,531 | 616 | 29,512; 11,933; 296 |

Those are the checks, and **none was violated.** All 11,927 asks connected, though a third of lookups failed. Six hosts were full for 5 s or more, and none for over 19.
So 2961's violations did not recur with a quarter of the nodes on each core. The code is newer too. The brief's thousand machines were not tried.

## The table

It is of the third start. Its costs for one person cover 300 s, and the calm before the wave was not calm on the five hosts.

`surge`: 400340 people online, of whom 393529 had connected by time zero and the wave cut off 118454; 40000 relays, 10000 nodes, 38 gateways, 62 portals, 24 lifelines, and a council of 5 of 7.
Machines: 238, with 1904 cores in all. Each listed server could use 8.
Their cores' speeds were from 0.57 to 1.10, with a median of 0.73.

### The time taken, and the limit

| seconds | target | met it | p50 | p99 | the last | the limit | p99 ÷ the limit |
|---|---|---|---|---|---|---|---|
| traffic by any path | 99% in 8 | 84.15% | 4.5 | 29.2 | 74.6 | 0.6 | 46.1 |
| a relay | 99% in 15 | 51.26% | 14.9 | 55.2 | never | 5.8 | 9.6 |

Each limit is the longer of two times. One is the path: 4 round trips of 150 ms for traffic, and for a relay 5 and the 5s that a fault is given to pass.
The other is the work: everyone's roofline, below, divided by the cores of the role that it would fill for longest. That is 0.63 s (council).
The work that this run did would by itself fill one role's spare cores for 5.29 s (council).

### Phases

Seconds since the wave. A machine has finished when the last of its people has.

|  | people | p50 | p90 | p99 | machines: half | 90% | the last |
|---|---|---|---|---|---|---|---|
| noticed | 117796 | 0.6 | 0.9 | 4.2 | 5.4 | 8.9 | 72.6 |
| heard the council | 117237 | 2.3 | 4.2 | 25.4 | 7.6 | 14.8 | 73.4 |
| had a portal's fact | 116361 | 2.7 | 6.9 | 21.4 | 13.1 | 17.2 | 73.7 |
| **traffic by any path** | 118454 | 4.5 | 9.3 | 29.2 | 13.1 | 17.4 | 74.6 |
| decided to move | 81212 | 7.1 | 17.6 | 56.1 | 54.9 | 60.9 | 95.5 |
| moved | 81189 | 14.4 | 19.5 | 56.8 | 55.5 | 61.6 | 96.7 |
| decided to move again | 6682 | 20.9 | 26.5 | 42.8 | 30.1 | 42.1 | 77.6 |
| moved again | 6682 | 21.6 | 27.4 | 43.8 | 30.8 | 43.1 | 78.1 |
| **first byte by a relay** | 118454 | 14.9 | 22.0 | 55.2 | 56.1 | 64.8 | never |
| the same with no move, if the relay died | 35997 | 11.4 | 16.3 | 45.0 | 24.7 | 46.0 | 73.5 |
| with no move, if it was blocked | 1268 | 1.1 | 12.4 | 41.2 | 12.3 | 41.1 | never |
| after one move | 74507 | 15.6 | 21.3 | 58.8 | 55.9 | 62.3 | 97.3 |
| after more | 6682 | 22.3 | 29.3 | 48.5 | 31.8 | 52.8 | 78.6 |

### What people waited for

By the phase that each client reported, and what it had heard.

|  | share of all waiting, in the first 22.0 s | mean seconds: the faster half | the slowest 1% |
|---|---|---|---|
| the council, to move | 25.4% | 2.55 | 1.02 |
| a timer, a newer fact or a successor | 24.4% | 2.46 | 24.6 |
| a retry, or news: "your relay does not answer, and the network cannot yet tell why" | 14.0% | 2.81 | 5.83 |
| a relay, to answer | 11.6% | 1.41 | 11.7 |
| the portal's fact | 6.5% | 0.74 | 0.42 |
| a gateway and the council, to answer | 5.4% | 0.64 | 7.06 |
| a timer, to notice | 3.1% | 0.38 | 1.29 |
| after a move: a relay, to answer | 3.0% | 0.24 | 0.62 |
| the first byte | 2.8% | 0.40 | 0.78 |
| after a move: a timer, a newer fact or a successor | 1.5% | 0.00 | 1.00 |
| a processor, to begin | 0.8% | 0.04 | 8.60 |
| after a move: the portal's fact | 0.7% | 0.00 | 0.05 |
| after a move: a gateway and the council, to answer | 0.3% | 0.00 | 0.07 |
| a retry, or news: "your relay has gone, and another is being found for you" | 0.1% | 0.00 | 0.00 |

### What each role did

Shares of all its cores, in the 22.0 s until 90% had a relay or the scenario ended. Its profiles divide its processor time: sending is that of system calls on sockets.
On disk is that of calls on files, and the time of threads that were blocked. A process waits for a processor when the kernel has queued a thread.

|  | count × cores | computing | sending | on disk | waiting for a processor | waiting for work, a timer or an answer | cores of the busiest process, in its busiest second | time stopped, having used its quota |
|---|---|---|---|---|---|---|---|---|
| council | 7 × 8 | 30.03% | 1.96% | 0.81% | 22.03% | 45.17% | 4.59 | 0.0% |
| gateway | 38 × 8 | 9.31% | 2.09% | 0.52% | 58.29% | 29.79% | 2.84 | 0.0% |
| portal | 62 × 8 | 14.40% | 4.28% | 0.93% | 51.67% | 28.73% | 3.00 | 0.0% |
| lifeline | 24 × 8 | 13.52% | 2.10% | 0.90% | 53.86% | 29.62% | 3.38 | 0.0% |
| node | 10000 × 1 | 0.30% | 0.07% | 0.16% | 2.17% | 97.30% | 0.09 | 0.0% |
| relays | 40005 × 1 | 0.19% | 0.03% | 0.00% | 0.43% | 99.35% | 1.92 | 0.0% |
| clients | 400340 × 1 | 0.09% | 0.00% | 0.00% | 0.24% | 99.67% | 2.59 | 0.0% |

The real machines, at the median and at most: 70.0% and 97.2% busy, of which their hosts took 10.5% and 60.8%. They sent 51.7 and 398 Mbit in each of the scenario's seconds. Full for 2 s or more: 38.

### Why the last were last

|  | people | their relay died | moved once | moved more often | never had a relay | others on their new relay, p50 | on a machine that was full for 2 s | on the one machine with most of them |
|---|---|---|---|---|---|---|---|---|
| all | 118454 | 33.1% | 62.9% | 5.6% | 0.0% | 251 | 29.7% | 0.9% |
| the slowest 10% | 11846 | 17.6% | 56.6% | 32.6% | 0.0% | 78 | 59.9% | 8.0% |
| the slowest 1% | 1185 | 14.3% | 83.1% | 4.2% | 0.4% | 38 | 43.4% | 48.5% |

| machine, by its people's p90 | people | p50 | p90 | the last | speed | busy | taken by its host | seconds full |
|---|---|---|---|---|---|---|---|---|
| 168 of 168: number 151 | 972 | 58.2 | 69.1 | never | 0.71 | 89.8% | 21.1% | 0.0 |
| 167 of 168: number 102 | 956 | 43.4 | 67.3 | 82.5 | 0.75 | 94.3% | 47.6% | 9.1 |
| 166 of 168: number 152 | 918 | 41.4 | 55.0 | 97.3 | 0.73 | 97.2% | 15.8% | 20.0 |
| 84 of 168: number 138 | 936 | 14.1 | 18.3 | 59.0 | 0.57 | 70.8% | 4.9% | 2.0 |
| 1 of 168: number 236 | 240 | 13.4 | 16.4 | 31.2 | 0.66 | 57.3% | 34.7% | 0.0 |

### What one person cut off costs

What the 300.0 s after the wave added to the calm before it, for each of the people. Kinds with no roofline are Varnia's own.

|  | processor ms | roofline | cores in calm | cores in the busiest 5 s |
|---|---|---|---|---|
| clients | 56.3 | 7.00 | 107 | 463 |
| node | 16.4 | 0.40 | 16.5 | 59.4 |
| portal | 8.12 | 1.40 | 48.8 | 106 |
| proxy | 5.87 |  | 30.0 | 60.0 |
| lifeline | 3.35 | 1.00 | 2.79 | 53.6 |
| council | 2.10 | 0.30 | 9.04 | 22.1 |
| relays | 1.00 | 1.00 | 65.5 | 106 |
| gateway | 0.29 | 0.70 | 11.8 | 47.7 |
| hostile | -0.65 |  | 1.03 | 1.61 |
| censor | -1.09 |  | 3.06 | 3.73 |
| machine | -3.36 |  | 16.4 | 15.7 |

| servers' own counters, summed over the role | added for each person | a second, in calm |
|---|---|---|
| `council_cut_off_total{carrier="tcp"}` | 3.65 | 186 |
| `council_cut_off_total{carrier="udp"}` | 4.00 | 143 |
| `council_moves_total{reason="block"}` | 8.65 | 0.93 |
| `council_questions_total{prospect="due"}` | 0.07 | 0.00 |
| `council_questions_total{prospect="seated"}` | 4.62 | 12075 |
| `council_redemptions_total` | 8.78 | 0.93 |
| `council_shed_total` | 2.34 | 3.87 |
| `council_short_moves_total` | 8.64 | 0.93 |
| `council_tickets_total` | 1.89 | 82.1 |
| `council_vouchers_total` | 0.45 | 0.00 |
| `gateway_dials_total` | 1.54 | 419 |
| `gateway_requests_total{outcome="served"}` | 8.99 | 5394 |
| `gateway_requests_total{outcome="shed"}` | 0.10 | 0.00 |
| `lifeline_bytes_total` | 25875 | 4721558 |
| `lifeline_calls_total{outcome="admitted"}` | 1.45 | 88.3 |
| `lifeline_turned_away_total{why="shed"}` | 0.25 | 0.00 |
| `portal_bytes_total` | 19855 | 21941555 |
| `portal_connections_total{carrier="tcp"}` | 0.88 | 1441 |
| `portal_connections_total{carrier="udp"}` | 0.86 | 1447 |
| `portal_gone_total` | 0.04 | 7.87 |
| `portal_writes_total` | 0.24 | 1899 |

### Profiles at the peak

|  | processes; samples | garbage | scheduler | sockets | files | cryptography | the rest | the dearest of our functions, with the libraries that they call |
|---|---|---|---|---|---|---|---|---|
| censor | 1; 4145 | 19.4% | 2.3% | 2.8% | 0.4% | 64.2% | 11.0% | `record.BoxKey.Seal` 31%, `consttime.Pair` 17%, `consttime.(*point).Mul` 7%, `bls.Key.PointOf` 4%, `record.Key.Verify` 3%, `border.(*conn).pumpOut` 2% |
| clients | 6; 8356 | 27.3% | 7.4% | 5.1% | 0.3% | 29.0% | 30.9% | `browser.handshake` 7%, `consttime.Pair` 5%, `tunnel.handshakeWithPortal` 5%, `record.Key.Verify` 3%, `bls.Key.Verify` 3%, `border.(*conn).pumpOut` 2% |
| council | 6; 26718 | 18.5% | 4.7% | 6.1% | 0.5% | 30.2% | 40.1% | `record.Key.Verify` 7%, `record.Box.Open` 6%, `record.Signer.Sign` 5%, `rpc.(*outbox).write` 4%, `record.Seed.Derive` 3%, `wire.(*Codec).Fixed` 3% |
| gateway | 10; 15094 | 21.1% | 6.9% | 18.1% | 1.1% | 19.3% | 33.5% | `frontdoor.(*door).shakeHands` 26%, `rpc.(*outbox).write` 5%, `frontdoor.(*h2Conn).read` 4%, `line.(*corked).Write` 3%, `frontdoor.(*intakeConn).Read` 3%, `wire.(*Codec).Fixed` 3% |
| hostile | 4; 67 | 23.9% | 20.9% | 4.5% | 16.4% | 16.4% | 17.9% | `record.Box.Open` 15%, `record.Key.Verify` 7%, `host.writeOnce` 6%, `node.noticeLog.add` 6%, `censor.(*tappedListener).Accept` 3%, `host.MakeDir` 3% |
| lifeline | 8; 17614 | 19.2% | 5.5% | 13.3% | 1.4% | 23.9% | 36.8% | `frontdoor.(*door).shakeHands` 17%, `record.Key.Verify` 9%, `frontdoor.(*h2Conn).read` 5%, `line.(*corked).Write` 4%, `frontdoor.(*intakeConn).Read` 4%, `frontdoor.(*h2Writer).send` 2% |
| node | 8; 33 | 18.2% | 12.1% | 18.2% | 3.0% | 21.2% | 27.3% | `record.Box.Open` 15%, `record.Key.Verify` 12%, `listener.(*Conn).Close` 9%, `message.PayloadKey.cipher` 6%, `wire.(*Codec).Fixed` 6%, `admission.(*Gate).addStarter` 3% |
| portal | 9; 18527 | 16.0% | 6.8% | 22.6% | 1.2% | 22.4% | 31.0% | `line.RationedTLS.Read` 13%, `host.(*Host).dialBound` 8%, `host.(*shortQueued).Write` 5%, `host.(*Host).dialProxy` 3%, `stream.Begin` 3%, `socksudp.(*association).Write` 2% |
| proxy | 9; 416 | 14.7% | 22.8% | 44.5% | 0.0% | 0.0% | 18.0% | `border.pass` 12%, `border.proxy` 6%, `border.(*conn).pumpOut` 5%, `border.ServeProxy` 5%, `border.(*conn).pumpIn` 5%, `host.(*Host).dialBound` 5% |
| relays | 6; 4170 | 18.3% | 16.4% | 14.1% | 0.0% | 18.1% | 33.2% | `live.mortalSocket.WriteTo` 7%, `stream.(*Admitted).Answer` 4%, `stream.(*Server).Admit` 2%, `udp.acceptQUIC` 2%, `border.(*conn).pumpOut` 2%, `udp.readerOf.plainReader.func3` 2% |
