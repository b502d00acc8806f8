# 2962: all of `surge`

**Result: void, not clean, and both targets missed.** `surge` ran whole and unchanged in real time, at 3be8cfaf. 92.1% had traffic within 8 s, and 64.3% a relay within 15. Everyone connected in the end, and no wrong relay was given.
**281 people paid to leave a sound relay,** all from machines of phones that were full.

**The questions, each written before its run.**

1. Do the mends that followed [2960](2960-the-whole-country-in-real-time.md) work on real machines, with portals as full as the whole's? A fifteenth of `surge-short` will do. We expect 98% with a relay in 15 s, and all with traffic in 8.
2. Does `surge`, whole and unchanged, then meet its targets in real time? We expect not quite: 95% with traffic in 8 s, and 93% with a relay in 15, held back by second rounds and a few full machines.

| one run each | gateways; portals; lifelines | median core's speed | core-hours | verdict | a relay: within 15 s; p50; p99 | any path: within 8 s; p50 |
|---|---|---|---|---|---|---|
| a fifteenth, on 17 machines, twelve commits earlier | 2; 2; 2 | 0.77 | 8 | valid and clean | 97.0%; 9.4 s; 17.0 s | 100%; 2.9 s |
| all, on 253 of 256 | 22; 42; 21 | 0.76 | 464 | **void, and not clean** | 64.3%; 13.6 s; 62.8 s | 92.1%; 3.8 s |
| 2960's, before the mends | 22; 32; 15 | 0.95 | 297 | void, and clean | 80.0%; 11.8 s; 37.7 s | 70.7%; 5.8 s |

    DROP=3 country.sh host BIN DIR HOSTS INDEX --warmup 160s --profile 15s --overfull

**The last two rows do not compare old code with new.** The second set of machines was a fifth slower, their hosts took up to 67% of them against 44%, and 16 fewer were left for the phones.
So the run shows neither that the mends helped the wait for a relay, nor that they harmed it. The three slowest hosts were left out beforehand, and none afterwards.

## The fifteenth

Of those who were blocked, 96% decided to move by 7 s. The 3% of all who missed the 15 s were these:

| of all | who | why |
|---|---|---|
| 1.2% | those who moved twice, nearly all having begun on `udp` | Two rounds take 15 to 16 s |
| 1.2% | people behind one portal. All but one had fetched a page in the 15 s before the block | They decided at 15 to 18 s. That portal was full from 7 to 11 s. We guess that their stalled connection counted as held by the portal, so that their 5 s began when it recovered |
| 0.6% | movers to that portal's relays | They were told that there was no room |

## Who was late in the whole

| | people | over 15 s for a relay | of the slowest 1% | over 8 s by any path |
|---|---|---|---|---|
| behind two portals, whose hosts took 57 and 66% of their time | 5,284 | 5,126 | 57% | 2,758 |
| on seven machines of phones that stayed full | 5,465 | 4,768 | 35% | 2,655 |
| others, blocked, who moved once | 64,141 | **20,509** | 6% | 2,445 |
| others who moved twice or more | 8,381 | 8,369 | 1% | 268 |
| others whose relay died, and who then had to move | 2,703 | 2,646 | 1% | 118 |
| others whose relay died | 33,145 | 1,165 | 0% | 1,230 |

Without the first two rows, 69.8% had a relay in 15 s and 96.3% traffic in 8. That was chosen afterwards, and is no result. But it shows that **bad hosts made the tail, and not the miss.**

The ordinary mover took 14.0 s at the median, against 9.6 in the fifteenth:

| seconds, at p50 | the whole | the fifteenth | what was full |
|---|---|---|---|
| to decide | 9.0 | 6.1 | **Gateways,** 75 to 91% busy over the first 12 s. They had 3.4 cores each after the tunnel, the proxy and their hosts. Handshakes were a third of their profile, at three dials a person against 1.5 |
| to move | 3.3 | about 1.5 | **The council,** which shed from 8 to 13 s. With a member down, and one of the rest 88% busy, it made 20,000 moves in its best second. The gateways' lateness is in this figure too |

**Our wrong guess was to keep 22 gateways.** Sixteen portals and lifelines were added instead, and lifelines then shed 0.12 calls a person against 1.5. [The guide](../docs/operating.md#the-gateways-size) asks for 38 gateways of four whole cores.
The fifteenth had the equal of 30, and hid that.

## The violations

| promise | checked | violated | traced to |
|---|---|---|---|
| P1 | 554,209 | **1,213** | Waits of over 30 s for a lookup. 1,190 were on three machines of phones while those were 95% busy or more, and half began in the warm-up |
| P5 | 795,387 | **124** | Relays that were replaced although they were running. 121 were on four machines that were full, and most in the warm-up |
| `vouchers` | 149,710 | **281** | See below |
| P2; P3; P4; P6; P7; `identities`; `recovery` | 6,700,000 | none | |

**All 281 left `udp` relays,** 276 different ones, on machines everywhere. The people were on four machines, each about 90% busy or more, of which their hosts took a third to a half.

- 244 were on one whose own probes over UDP were lost for 4 to 20 s at a time, to eleven other machines. So its path to a relay may truly have failed for 5 s while TCP carried the controls, which [limit 324](../docs/limits.md) lets people pay for. The paths to those relays were not probed.
- Five were on two others that also lost probes.
- **32 were on one with no recorded loss, and are unexplained.**

A phone that is so short of processors that it drops its own datagrams, or reads them late, would look the same. The commit "Wait one round trip for the last trial over UDP" is a suspect too: 2960's run lacked it, and had no such move in 118,696, though on faster machines.
Starvation alone did not do it in one small try: 600 people online, stopped for 85% of 50 s in turns of 0.1 to 1.2 s, paid nothing. No test holds either case yet. This is bug 2963, with [2961](2961-ten-thousand-nodes-on-failing-machines.md)'s five.

**It is void** twice over. Links failed unplanned for 29.5% of the run, all of them at three of those machines. And one gateway's clock was known only to within 2.1 s.

## What stands in the way

1. **The machines.** 2,048 shared virtual cores are too few for 400,000 phones and servers of the size that the guide asks for. 55 of 253 were full for 2 s or more. A probe of 3 s finds some bad hosts, but the two portals' hosts had been among the fastest third.
   The next run needs half as many cores again, or phones that cost half of their 53 ms.
2. **Second rounds.** 3.7 to 7.3% move twice, and even the fifteenth's took 14.8 s at the median. So 99% in 15 s leaves a first round no slack at all.
3. **A slow portal keeps its people.** Nobody behind it can decide, and movers are still sent to its relays. Two of 42 made 57% of the slowest hundredth.
4. **Gateways' handshakes,** which double once they are late.

Setting `tcp_max_tw_buckets` to 2,000 came with a fall in the share of a portal's profile that connecting takes, from 16% to 6%. The portals also dialled less and were more, so that is not its gain alone. NAT was not run.

## The table

Its costs for one person cover 300 s, and so include the crowd and the restarts. The calm before the wave was not quite calm, so some are too low.

`surge`: 400340 people online, of whom 398234 had connected by time zero and the wave cut off 119153; 40000 relays, 10000 nodes, 22 gateways, 42 portals, 21 lifelines, and a council of 5 of 7.
Machines: 253, with 2024 cores in all. Each listed server could use 8.
Their cores' speeds were from 0.57 to 1.10, with a median of 0.76.

### The time taken, and the limit

| seconds | target | met it | p50 | p99 | the last | the limit | p99 ÷ the limit |
|---|---|---|---|---|---|---|---|
| traffic by any path | 99% in 8 | 92.05% | 3.8 | 35.2 | 90.6 | 0.7 | 49.6 |
| a relay | 99% in 15 | 64.25% | 13.6 | 62.8 | 101.5 | 5.8 | 10.9 |

Each limit is the longer of two times. One is the path: 4 round trips of 150 ms for traffic, and for a relay 5 and the 5s that a fault is given to pass.
The other is the work: everyone's roofline, below, divided by the cores of the role that it would fill for longest. That is 0.71 s (lifeline).
The work that this run did would by itself fill one role's spare cores for 11.7 s (council).

### Phases

Seconds since the wave. A machine has finished when the last of its people has.

|  | people | p50 | p90 | p99 | machines: half | 90% | the last |
|---|---|---|---|---|---|---|---|
| noticed | 118820 | 0.6 | 0.9 | 2.6 | 7.9 | 8.2 | 34.3 |
| heard the council | 118441 | 3.1 | 6.1 | 12.1 | 10.7 | 17.7 | 60.8 |
| had a portal's fact | 116682 | 3.5 | 7.4 | 15.3 | 16.0 | 18.7 | 72.7 |
| **traffic by any path** | 119153 | 3.8 | 7.4 | 35.2 | 50.0 | 55.7 | 90.6 |
| decided to move | 82240 | 9.5 | 18.4 | 62.9 | 90.9 | 96.1 | 98.6 |
| moved | 82236 | 12.7 | 19.7 | 63.7 | 91.5 | 96.7 | 99.3 |
| decided to move again | 8677 | 18.7 | 26.3 | 41.5 | 41.3 | 47.8 | 100.4 |
| moved again | 8677 | 19.6 | 27.0 | 42.6 | 42.0 | 48.4 | 101.0 |
| **first byte by a relay** | 119153 | 13.6 | 24.6 | 62.8 | 91.9 | 97.4 | 101.5 |
| the same with no move, if the relay died | 36327 | 10.5 | 15.1 | 50.1 | 56.7 | 62.8 | 73.4 |
| with no move, if it was blocked | 590 | 0.9 | 10.3 | 20.6 | 5.1 | 15.8 | 54.2 |
| after one move | 73559 | 14.5 | 27.5 | 66.2 | 91.8 | 97.3 | 99.8 |
| after more | 8677 | 20.3 | 28.5 | 45.2 | 43.8 | 60.7 | 101.5 |

### What people waited for

By the phase that each client reported, and what it had heard.

|  | share of all waiting, in the first 24.6 s | mean seconds: the faster half | the slowest 1% |
|---|---|---|---|
| a timer, a newer fact or a successor | 32.0% | 2.64 | 47.6 |
| the council, to move | 14.5% | 1.84 | 0.97 |
| a relay, to answer | 12.4% | 1.65 | 5.80 |
| a retry, or news: "your relay does not answer, and the network cannot yet tell why" | 11.5% | 2.35 | 7.83 |
| a gateway and the council, to answer | 10.4% | 1.33 | 3.31 |
| the portal's fact | 4.4% | 0.37 | 2.70 |
| after a move: a relay, to answer | 3.6% | 0.23 | 0.54 |
| a timer, to notice | 3.1% | 0.41 | 1.23 |
| the first byte | 3.1% | 0.39 | 0.75 |
| after a move: a timer, a newer fact or a successor | 2.7% | 0.00 | 0.76 |
| after a move: a retry, or news: "your relay has no room at the moment" | 0.6% | 0.00 | 1.64 |
| after a move: a retry, or news: "your relay does not answer, and the network cannot yet tell why" | 0.5% | 0.00 | 0.09 |
| after a move: the portal's fact | 0.4% | 0.00 | 0.02 |
| after a move: a gateway and the council, to answer | 0.4% | 0.00 | 0.03 |
| a processor, to begin | 0.3% | 0.04 | 0.20 |

### What each role did

Shares of all its cores, in the 24.6 s until 90% had a relay or the scenario ended. Its profiles divide its processor time: sending is that of system calls on sockets.
On disk is that of calls on files, and the time of threads that were blocked. A process waits for a processor when the kernel has queued a thread.

|  | count × cores | computing | sending | on disk | waiting for a processor | waiting for work, a timer or an answer | cores of the busiest process, in its busiest second | time stopped, having used its quota |
|---|---|---|---|---|---|---|---|---|
| council | 7 × 8 | 36.45% | 1.77% | 0.58% | 19.67% | 41.53% | 5.79 | 0.0% |
| gateway | 22 × 8 | 23.71% | 4.07% | 0.88% | 39.33% | 32.01% | 4.37 | 0.0% |
| portal | 42 × 8 | 21.65% | 6.09% | 0.99% | 44.49% | 26.77% | 4.10 | 0.0% |
| lifeline | 21 × 8 | 22.61% | 3.09% | 0.98% | 20.60% | 52.72% | 4.96 | 0.0% |
| node | 10000 × 1 | 0.29% | 0.09% | 0.12% | 1.74% | 97.76% | 0.28 | 0.0% |
| relays | 40005 × 1 | 0.23% | 0.04% | 0.00% | 0.47% | 99.26% | 2.28 | 0.0% |
| clients | 400340 × 1 | 0.11% | 0.01% | 0.00% | 0.25% | 99.63% | 2.91 | 0.0% |

The real machines, at the median and at most: 71.3% and 96.5% busy, of which their hosts took 9.6% and 66.7%. They sent 47.2 and 384 Mbit in each of the scenario's seconds. Full for 2 s or more: 55.

### Why the last were last

|  | people | their relay died | moved once | moved more often | never had a relay | others on their new relay, p50 | on a machine that was full for 2 s | on the one machine with most of them |
|---|---|---|---|---|---|---|---|---|
| all | 119153 | 33.2% | 61.7% | 7.3% | 0.0% | 217 | 37.3% | 0.8% |
| the slowest 10% | 11916 | 20.0% | 72.7% | 10.3% | 0.0% | 73 | 55.6% | 6.5% |
| the slowest 1% | 1192 | 13.4% | 91.2% | 1.3% | 0.0% | 41 | 62.8% | 18.6% |

| machine, by its people's p90 | people | p50 | p90 | the last | speed | busy | taken by its host | seconds full |
|---|---|---|---|---|---|---|---|---|
| 160 of 160: number 227 | 627 | 51.1 | 79.9 | 92.6 | 0.61 | 96.0% | 48.1% | 20.7 |
| 159 of 160: number 181 | 883 | 49.5 | 76.1 | 95.4 | 0.75 | 96.2% | 34.8% | 19.6 |
| 158 of 160: number 169 | 888 | 38.9 | 49.7 | 94.9 | 0.78 | 96.5% | 41.2% | 21.6 |
| 80 of 160: number 133 | 868 | 13.1 | 21.4 | 97.3 | 0.78 | 73.2% | 6.7% | 0.0 |
| 1 of 160: number 245 | 199 | 12.3 | 17.1 | 53.8 | 0.63 | 80.3% | 54.0% | 0.0 |

### What one person cut off costs

What the 300.0 s after the wave added to the calm before it, for each of the people. Kinds with no roofline are Varnia's own.

|  | processor ms | roofline | cores in calm | cores in the busiest 5 s |
|---|---|---|---|---|
| clients | 54.7 | 7.00 | 166 | 591 |
| node | 24.1 | 0.40 | 17.6 | 72.9 |
| proxy | 16.0 |  | 40.7 | 76.4 |
| lifeline | 7.57 | 1.00 | 4.19 | 81.3 |
| gateway | 6.44 | 0.70 | 11.6 | 75.5 |
| portal | 5.06 | 1.40 | 55.5 | 106 |
| council | 4.50 | 0.30 | 10.3 | 28.8 |
| censor | -0.29 |  | 1.77 | 2.63 |
| hostile | -0.82 |  | 1.27 | 2.07 |
| machine | -3.09 |  | 17.9 | 17.5 |
| relays | -11.6 | 1.00 | 99.8 | 127 |

| servers' own counters, summed over the role | added for each person | a second, in calm |
|---|---|---|
| `council_cut_off_total{carrier="tcp"}` | 3.12 | 416 |
| `council_cut_off_total{carrier="udp"}` | 3.74 | 341 |
| `council_moves_total{reason="block"}` | 8.70 | 28.1 |
| `council_questions_total{prospect="seated"}` | 21.4 | 13452 |
| `council_redemptions_total` | 8.84 | 28.1 |
| `council_shed_total` | 1.58 | 0.93 |
| `council_short_moves_total` | 8.70 | 28.1 |
| `council_tickets_total` | 2.52 | 146 |
| `council_vouchers_total` | 0.75 | 0.00 |
| `gateway_dials_total` | 2.96 | 437 |
| `gateway_requests_total{outcome="served"}` | 12.0 | 6313 |
| `gateway_requests_total{outcome="shed"}` | 0.68 | 0.00 |
| `lifeline_bytes_total` | 31872 | 4520154 |
| `lifeline_calls_total{outcome="admitted"}` | 1.67 | 165 |
| `lifeline_turned_away_total{why="shed"}` | 0.12 | 0.00 |
| `portal_bytes_total` | 20358 | 23041280 |
| `portal_connections_total{carrier="tcp"}` | 1.01 | 1399 |
| `portal_connections_total{carrier="udp"}` | 0.86 | 1450 |
| `portal_gone_total` | 0.03 | 3.60 |
| `portal_writes_total` | 0.63 | 1719 |

### Profiles at the peak

|  | processes; samples | garbage | scheduler | sockets | files | cryptography | the rest | the dearest of our functions, with the libraries that they call |
|---|---|---|---|---|---|---|---|---|
| censor | 1; 2370 | 20.1% | 3.5% | 2.7% | 0.4% | 61.8% | 11.5% | `record.BoxKey.Seal` 26%, `consttime.Pair` 17%, `consttime.(*point).Mul` 9%, `bls.Key.PointOf` 4%, `record.Key.Verify` 3%, `gatewayhttp.(*Client).exchange` 2% |
| clients | 6; 8942 | 23.9% | 8.2% | 5.3% | 0.3% | 27.9% | 34.4% | `browser.handshake` 8%, `consttime.Pair` 5%, `tunnel.handshakeWithPortal` 4%, `record.Key.Verify` 3%, `bls.Key.Verify` 3%, `border.(*conn).pumpOut` 2% |
| council | 6; 34622 | 22.9% | 3.2% | 4.6% | 0.5% | 21.4% | 47.4% | `record.Key.Verify` 4%, `record.Seed.Derive` 4%, `record.Box.Open` 4%, `rpc.(*outbox).write` 3%, `wire.(*Codec).Fixed` 3%, `record.Signer.Sign` 3% |
| gateway | 11; 47103 | 20.5% | 4.9% | 14.5% | 0.7% | 24.1% | 35.3% | `frontdoor.(*door).shakeHands` 33%, `frontdoor.(*intakeConn).Read` 4%, `frontdoor.(*h2Conn).read` 4%, `line.(*corked).Write` 3%, `rpc.(*outbox).write` 3%, `quota.(*Node` 2% |
| hostile | 4; 60 | 13.3% | 35.0% | 11.7% | 6.7% | 5.0% | 28.3% | `censor.(*tappedConn).Read` 7%, `live.(*news).exchange` 7%, `censor.(*sieve).findBinary` 5%, `host.writeOnce` 5%, `record.Key.Verify` 5%, `listener.(*Conn).Close` 3% |
| lifeline | 11; 43281 | 17.3% | 7.9% | 11.9% | 0.8% | 19.9% | 42.1% | `frontdoor.(*door).shakeHands` 14%, `record.Key.Verify` 7%, `frontdoor.(*h2Conn).read` 5%, `line.(*corked).Write` 4%, `frontdoor.(*intakeConn).Read` 4%, `quota.(*Node` 3% |
| node | 8; 34 | 20.6% | 17.6% | 23.5% | 2.9% | 11.8% | 23.5% | `rpc.readHeader` 12%, `host.Await` 6%, `listener.(*Listener).Accept` 6%, `node.writeSnapshot.WriteStamped.func1.1` 6%, `record.Box.Open` 6%, `record.Key.Verify` 6% |
| portal | 9; 29128 | 16.0% | 8.4% | 21.7% | 1.0% | 19.1% | 33.8% | `line.RationedTLS.Read` 12%, `host.(*Host).dialBound` 6%, `host.(*shortQueued).Write` 5%, `host.(*Host).dialProxy` 4%, `stream.(*Conn).open` 3%, `stream.Begin` 3% |
| proxy | 9; 458 | 12.7% | 25.3% | 41.0% | 0.2% | 0.0% | 20.7% | `border.pass` 13%, `host.(*Host).dialBound` 7%, `border.ServeProxy` 5%, `border.(*conn).pumpIn` 5%, `border.proxy` 5%, `border.(*socksReader).reply` 4% |
| relays | 6; 5089 | 15.4% | 17.3% | 14.6% | 0.0% | 17.9% | 34.7% | `live.mortalSocket.WriteTo` 7%, `stream.(*Admitted).Answer` 6%, `stream.(*Server).Admit` 3%, `border.(*conn).pumpOut` 3%, `udp.acceptQUIC` 2%, `udp.readerOf.plainReader.func3` 2% |
