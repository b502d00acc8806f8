# 5144: the whole country on revision 5

**Result: `surge` is void again, and not clean. Traffic met its target, and the relay missed.** At 80129769, 99.95% had traffic within 8 s, and 90.0% a relay within 15. [3341](3341-the-country-again.md) had 84.2% and 51.3%.
One host lost its links 132 s after the wave, and never got them back, which voids the run. No link failed before that. **Four people paid to leave a sound relay,** where 99 had. P5 held, where it had been broken 397 times.

The question, and the rule for hosts, are in [5140](5140-choosing-hosts.md). There was one start, on 256 hosts, for 530 core-hours, and it passed its roll call. The ten spares had worths of 2.2 to 3.3, against a median of 6.0, and had lost 30 to 50% in the probe. No host was left out afterwards.

    FIRSTS=3 DROP=10 country.sh host BIN DIR HOSTS INDEX --profile 15s

**It does not measure the code alone.** The hosts were faster than 3341's (0.83 against 0.73), and chosen better, and servers had 94 of them against 70.
Two changes followed it: [starved time no longer counts on UDP](bugs/5143-starvation-counted-against-udp.md), which must lower the 90.0%, and members no longer verify ahead of their turn.

## What each change gained

None was run alone at full size. These are their own entries' figures.

| change | by itself | how it was measured |
|---|---|---|
| [A stall no longer begins a client's 5 s again](5240-a-stall-delays-and-loses-nothing.md) | The decision, with two bursts of stalls: 15.4 s to 6.9 on TCP, and to 12 on UDP | fake clock |
| Slack is not carried to the next relay | A second round with timers 0.5 s late: 14.3 s to 7.6 | fake clock |
| A late control turns to the lifeline | With a gateway that stalls up to 2 s: 10.3 s to 6.7 | fake clock |
| [A late portal waits only for the time that it lost](5280-the-time-that-a-portal-could-not-watch.md) | A dead relay's people, with portals that keep stalling: p50 34 to 43 s, to 7.7 to 8.9 | real processes, three pairs |
| [Only the proposer verifies a move](5200-the-councils-fifth-member.md) | p99 with one member down and two starved: 8.5 s to 5.0. With the two other changes there, 4.1 | 32 quiet cores, six runs each |
| [A trial ends when its people ask](5281-trials-end-when-people-ask.md) | Third rounds: 1.1 to 2.3%, to 0.05% | simulation |
| [Each pass has its own order of lifelines](5320-the-way-to-the-first-byte.md) | p99 with one of six paused: 7.1 to 8.9 s, to 5.5 to 6.3 | four busy cores, three pairs |
| The first answer comes a round trip sooner | p50 by any path: 0.2 to 0.5 s less | a shortened `wave`, three pairs |
| Prepared homes, and the lifeline's steering, are deleted | The first had gained 0.1 s at most. The second was not run again | |
| [The layout, and the choice of hosts](5140-choosing-hosts.md) | Gateways and lifelines waited for a processor 23 and 28% of the time, against 58 and 54% | the two whole runs |

## `wave`, after all of it

**It is no quicker than before the speed work, and 2 s slower than 259a0610 at p99.** These are all six runs, in turn on 32 quiet cores, by [2750](2750-the-wait-after-the-redesign.md#method)'s method. Each was valid, with no violation and no mistaken move. Waits are p50; p99, in seconds.

| seed | commit | online: a relay | any path | the crowd: a relay | any path | relays known | held up, s |
|---|---|---|---|---|---|---|---|
| 51451 | 259a0610 | 8.5; 9.3 | 2.3; 3.9 | 1.3; 6.9 | 1.3; 2.7 | 14.3% | 42 |
| | 80a0138d | 8.9; **11.0** | 2.3; 4.1 | 1.3; 7.9 | 1.3; 3.1 | 14.5% | 11 |
| 51452 | 259a0610 | 7.8; 8.3 | 2.0; 3.3 | 1.3; 7.0 | 1.3; 2.5 | 14.5% | 3 |
| | 80a0138d | 8.4; **10.5** | 2.2; 3.9 | 1.3; 8.3 | 1.3; 2.9 | 14.5% | 12 |
| 51453 | 259a0610 | 8.0; 8.6 | 2.1; 3.4 | 1.3; 6.9 | 1.3; 2.6 | 14.3% | 4 |
| | 80a0138d | 8.2; **10.2** | 2.2; 3.6 | 1.3; 7.6 | 1.3; 2.6 | 14.3% | 3 |

With starved time counted on UDP, p99 had been 9.0 to 9.6 s on other seeds. So the fix of 5143 probably costs over a second here, where nine movers in ten are starved at some time; it was not timed alone. Traffic by any path was 0.2 to 0.6 s later in each pair, which was not traced.
`blind-wave` had a p99 of 15.7 s in its one clean pair, before that fix, against a target of 14.

## Who missed the 15 s

| | people | share of all 119,315 |
|---|---|---|
| moved twice or more. One of 5,589 was in time | 5,588 | 4.7% |
| moved once, and decided after 12 to 40 s: a dead relay's successor was blocked, or their machine was starved | 4,173 | 3.5% |
| moved once, decided within 12 s, and the move or the connection was slow | 1,112 | 0.9% |
| waited over 40 s for a dead relay's successor, with or without a move afterwards | 862 | 0.7% |
| the rest, who did not move | 169 | 0.1% |

Ten of the 152 hosts of phones had a fifth or more of their people late. The median host had 7.8%.
The 862 are a fault of the harness. The real kernels of 60 dead relays, of about 3,000, went on acknowledging, so their portals gave them 45 s. The 10 ms of 5140 were too few. A dead relay's socket now drops all that comes, which a test shows on one machine, and the 10 ms are gone.

| moves that began in the second after | 6 s | 7 | 8 | 9 | 11 | 14 | 16 |
|---|---|---|---|---|---|---|---|
| how many | 59,973 | 12,365 | 3,512 | 941 | 250 | 2,404 | 2,564 |
| seconds for one: p50; p99 | 3.2; 4.9 | 3.1; 5.3 | 2.6; 4.9 | 1.7; 5.2 | 0.8; 3.0 | 0.6; 0.9 | 0.6; 1.1 |

## What stands in the way

1. **Second rounds cannot fit.** About 8% of new relays are blocked already, and only someone who is sent to one can tell. That befell the 4.7% who moved twice, and about 2% more whose relay had died.
   A round's floor under our promises is [6.6 s](5240-a-stall-delays-and-loses-nothing.md#the-floor). Two of them, two moves of 0.6 s and a connection of 0.6 make 15.0 s, with nothing late and an idle council. So 99% needs a shorter time for faults to pass, or a second relay for each person. The first wastes vouchers, and the second shows relays.
2. **60,000 moves begin in one second.** They took 3.2 s, which is 2.6 more than a move in calm, and is why two rounds took 17.8 s. The six members were 80 to 90% busy for a second or two, and then each sent 1.3 Gbit in one. At 0.35 ms each, that many moves are 2.6 s of a member's eight cores.
3. **A phone costs 42 to 45 ms in the wave,** and 850 of them share a host with relays and nodes. Thirty hosts were full for 2 s or more. Its profile is flat: no option that was costed gained over 3%.
4. **Hosts turn bad after they are chosen.** The one that voided the run had lost 4% in the probe, and 1% or less until 150 s.

Speed work stops here.

## The violations

| promise | checked | violated | traced to |
|---|---|---|---|
| P1 | 585,490 | **624** | All 885 lookups of over 30 s were on host 121, and began after 180 s |
| `recovery` | 628,847 | **35** | The checker's three examples are people elsewhere who asked at 227 to 236 s, and had only the lifeline for two minutes. See below |
| `vouchers` | 147,493 | **4** | People on host 189, in the first 1.5 s: [5143](bugs/5143-starvation-counted-against-udp.md) |
| P2 to P7; `identities` | 6,800,000 | none | |

**Host 121** began to lose a third of its time at about 170 s. A portal's restart at 180 s then added work to every host. This one filled, lost its links at 192 s, and stayed 92 to 98% busy until the end, with its phones using twice what they had before.
So its overload did not end by itself. In 3341 host 130 failed at the same moment of the scenario. We have not told our retries' share of that from the tunnel's and the host's.

From then on portals gave up about 175 relays that had said they were starved, by inference host 121's. The checker excuses that, since its links had failed. About 25 had their verdicts well before the 45 s that a starved relay is given, most after a silence of 6 to 12 s. Nine sound relays ended the run retired, and 909 downloads broke, which was not traced.

167 people on other hosts waited over a minute, and all had the lifeline. Nearly all were told that the network could not yet tell why their relay did not answer. At least 65 had homes whose first relay ran on host 121, and the rest were not traced. That, and the overload, are bug 5145.

**The run held its hosts for 130 s after its end,** until the last people's patience ran out. That was about 75 of its core-hours.

## The table

Its costs for one person cover 300 s, with the crowd and the restarts.

`surge`: 400340 people online, of whom 400340 had connected by time zero and the wave cut off 119315; 40000 relays, 10000 nodes, 44 gateways, 42 portals, 44 lifelines, and a council of 5 of 7.
Machines: 246, with 1968 cores in all. Each listed server could use 8.
Their cores' speeds were from 0.55 to 1.16, with a median of 0.83.

### The time taken, and the limit

| seconds | target | met it | p50 | p99 | the last | the limit | p99 ÷ the limit |
|---|---|---|---|---|---|---|---|
| traffic by any path | 99% in 8 | 99.95% | 3.4 | 5.8 | 15.6 | 0.6 | 9.0 |
| a relay | 99% in 15 | 90.02% | 10.6 | 28.8 | 69.9 | 5.8 | 5.0 |

Each limit is the longer of two times. One is the path: 4 round trips of 150 ms for traffic, and for a relay 5 and the 5s that a fault is given to pass.
The other is the work: everyone's roofline, below, divided by the cores of the role that it would fill for longest. That is 0.64 s (council).
The work that this run did would by itself fill one role's spare cores for 32.5 s (council).

### Phases

Seconds since the wave. A machine has finished when the last of its people has.

|  | people | p50 | p90 | p99 | machines: half | 90% | the last |
|---|---|---|---|---|---|---|---|
| noticed | 119315 | 0.6 | 0.8 | 0.9 | 1.5 | 8.0 | 8.2 |
| heard the council | 119314 | 2.0 | 2.8 | 3.9 | 4.9 | 9.2 | 14.8 |
| had a portal's fact | 119313 | 2.2 | 5.4 | 6.4 | 7.3 | 9.2 | 14.8 |
| **traffic by any path** | 119315 | 3.4 | 4.7 | 5.8 | 7.1 | 9.3 | 15.6 |
| decided to move | 83019 | 6.7 | 8.5 | 18.3 | 16.9 | 52.8 | 54.1 |
| moved | 83019 | 10.1 | 11.5 | 19.1 | 17.5 | 53.3 | 54.5 |
| decided to move again | 5589 | 16.7 | 18.5 | 29.8 | 18.2 | 23.8 | 50.4 |
| moved again | 5589 | 17.3 | 19.1 | 30.4 | 18.8 | 24.3 | 50.9 |
| **first byte by a relay** | 119315 | 10.6 | 15.0 | 28.8 | 46.8 | 53.9 | 69.9 |
| the same with no move, if the relay died | 36295 | 8.3 | 9.2 | 46.3 | 46.5 | 46.9 | 47.7 |
| with no move, if it was blocked | 1 | 0.7 | 0.7 | 0.7 | 0.7 | 0.7 | 0.7 |
| after one move | 77430 | 11.0 | 13.7 | 21.9 | 21.4 | 53.8 | 55.1 |
| after more | 5589 | 17.8 | 19.7 | 31.0 | 19.5 | 26.3 | 69.9 |

### What people waited for

By the phase that each client reported, and what it had heard.

|  | share of all waiting, in the first 15.0 s | mean seconds: the faster half | the slowest 1% |
|---|---|---|---|
| a timer, a newer fact or a successor | 34.6% | 2.47 | 9.06 |
| the council, to move | 19.0% | 1.05 | 0.37 |
| a retry, or news: "your relay does not answer, and the network cannot yet tell why" | 10.5% | 1.81 | 29.6 |
| a relay, to answer | 10.4% | 1.17 | 1.34 |
| a gateway and the council, to answer | 6.7% | 0.66 | 0.75 |
| the portal's fact | 6.1% | 0.88 | 0.12 |
| a timer, to notice | 3.6% | 0.29 | 0.60 |
| after a move: a relay, to answer | 3.3% | 0.16 | 0.24 |
| the first byte | 3.1% | 0.33 | 0.23 |
| after a move: a timer, a newer fact or a successor | 1.6% | 0.00 | 0.85 |
| after a move: a gateway and the council, to answer | 0.3% | 0.00 | 0.07 |
| a processor, to begin | 0.3% | 0.03 | 0.04 |
| after a move: the portal's fact | 0.3% | 0.00 | 0.01 |
| after a move: a retry, or news: "your relay has no room at the moment" | 0.1% | 0.00 | 0.01 |

### What each role did

Shares of all its cores, in the 15.0 s until 90% had a relay or the scenario ended. Its profiles divide its processor time: sending is that of system calls on sockets.
On disk is that of calls on files, and the time of threads that were blocked. A process waits for a processor when the kernel has queued a thread.

|  | count × cores | computing | sending | on disk | waiting for a processor | waiting for work, a timer or an answer | cores of the busiest process, in its busiest second | time stopped, having used its quota |
|---|---|---|---|---|---|---|---|---|
| council | 7 × 8 | 30.18% | 2.33% | 0.61% | 15.68% | 51.20% | 5.15 | 0.0% |
| gateway | 44 × 8 | 12.05% | 2.02% | 0.43% | 22.66% | 62.84% | 3.05 | 0.0% |
| portal | 42 × 8 | 19.81% | 4.61% | 0.46% | 15.71% | 59.41% | 4.01 | 0.0% |
| lifeline | 44 × 8 | 14.79% | 2.07% | 0.58% | 28.39% | 54.17% | 3.73 | 0.0% |
| node | 10000 × 1 | 0.22% | 0.01% | 0.12% | 1.03% | 98.61% | 0.07 | 0.0% |
| relays | 40005 × 1 | 0.17% | 0.03% | 0.00% | 0.32% | 99.48% | 1.83 | 0.0% |
| clients | 400340 × 1 | 0.11% | 0.00% | 0.00% | 0.21% | 99.68% | 2.50 | 0.0% |

The real machines, at the median and at most: 62.3% and 92.9% busy, of which their hosts took 3.8% and 36.6%. They sent 48.3 and 401 Mbit in each of the scenario's seconds. Full for 2 s or more: 30.

### Why the last were last

|  | people | their relay died | moved once | moved more often | never had a relay | others on their new relay, p50 | on a machine that was full for 2 s | on the one machine with most of them |
|---|---|---|---|---|---|---|---|---|
| all | 119315 | 33.3% | 64.9% | 4.7% | 0.0% | 287 | 19.4% | 0.8% |
| the slowest 10% | 11932 | 30.3% | 45.2% | 46.8% | 0.0% | 298 | 30.6% | 5.2% |
| the slowest 1% | 1194 | 74.5% | 28.6% | 6.2% | 0.0% | 14 | 19.3% | 22.9% |

| machine, by its people's p90 | people | p50 | p90 | the last | speed | busy | taken by its host | seconds full |
|---|---|---|---|---|---|---|---|---|
| 152 of 152: number 189 | 891 | 18.1 | 35.2 | 53.7 | 0.78 | 91.8% | 34.6% | 2.0 |
| 151 of 152: number 136 | 882 | 19.7 | 28.2 | 53.8 | 0.82 | 92.9% | 6.7% | 10.0 |
| 150 of 152: number 163 | 898 | 12.9 | 23.2 | 46.8 | 0.71 | 87.2% | 6.8% | 2.0 |
| 76 of 152: number 127 | 833 | 10.5 | 11.9 | 46.3 | 0.78 | 66.5% | 2.7% | 1.0 |
| 1 of 152: number 240 | 421 | 8.9 | 10.9 | 46.4 | 0.75 | 46.1% | 7.3% | 0.0 |

### What one person cut off costs

What the 300.0 s after the wave added to the calm before it, for each of the people. Kinds with no roofline are Varnia's own.

|  | processor ms | roofline | cores in calm | cores in the busiest 5 s |
|---|---|---|---|---|
| clients | 84.7 | 7.00 | 98.9 | 600 |
| portal | 23.5 | 1.40 | 32.8 | 93.1 |
| proxy | 22.8 |  | 19.5 | 56.0 |
| node | 22.6 | 0.40 | 11.4 | 57.8 |
| gateway | 16.3 | 0.70 | 7.76 | 71.6 |
| relays | 15.4 | 1.00 | 56.9 | 101 |
| council | 14.2 | 0.30 | 3.74 | 22.3 |
| lifeline | 13.5 | 1.00 | 0.85 | 100 |
| censor | 0.58 |  | 2.90 | 4.80 |
| hostile | -0.42 |  | 0.85 | 1.58 |
| machine | -2.92 |  | 14.8 | 14.0 |

| servers' own counters, summed over the role | added for each person | a second, in calm |
|---|---|---|
| `council_cut_off_total{carrier="tcp"}` | 3.91 | 25.2 |
| `council_cut_off_total{carrier="udp"}` | 4.10 | 64.3 |
| `council_moves_total{reason="block"}` | 8.64 | 0.93 |
| `council_questions_total{prospect="seated"}` | 24.6 | 1431 |
| `council_redemptions_total` | 8.78 | 0.93 |
| `council_short_moves_total` | 8.65 | 0.93 |
| `council_tickets_total` | 1.36 | 0.93 |
| `council_vouchers_total` | 0.40 | 0.00 |
| `gateway_dials_total` | 1.83 | 38.5 |
| `gateway_requests_total{outcome="served"}` | 17.8 | 2445 |
| `lifeline_bytes_total` | 34623 | 650702 |
| `lifeline_calls_total{outcome="admitted"}` | 1.56 | 18.5 |
| `lifeline_turned_away_total{why="shed"}` | 0.13 | 0.00 |
| `portal_bytes_total` | 26653 | 16634992 |
| `portal_connections_total{carrier="tcp"}` | 1.03 | 1390 |
| `portal_connections_total{carrier="udp"}` | 0.91 | 1412 |
| `portal_gone_total` | 0.03 | 0.67 |
| `portal_writes_total` | 1.08 | 1587 |

### Profiles at the peak

|  | processes; samples | garbage | scheduler | sockets | files | cryptography | the rest | the dearest of our functions, with the libraries that they call |
|---|---|---|---|---|---|---|---|---|
| censor | 1; 3915 | 19.5% | 2.6% | 2.5% | 0.2% | 64.0% | 11.2% | `record.BoxKey.Seal` 32%, `consttime.Pair` 17%, `consttime.(*point).Mul` 6%, `record.Key.Verify` 3%, `bls.Key.PointOf` 3%, `record.Seed.Derive` 2% |
| clients | 5; 5288 | 18.3% | 9.5% | 4.1% | 0.2% | 31.5% | 36.4% | `consttime.Pair` 6%, `tunnel.handshakeWithPortal` 5%, `browser.handshake` 4%, `bls.Key.Verify` 4%, `record.Key.Verify` 3%, `consttime.(*point).Mul` 3% |
| council | 6; 25583 | 18.3% | 7.3% | 7.1% | 0.7% | 22.4% | 44.2% | `record.Key.Verify` 5%, `record.Box.Open` 5%, `rpc.(*outbox).writeAll-range1` 4%, `record.Signer.Sign` 4%, `record.Seed.Derive` 3%, `rpc.readHeader` 2% |
| gateway | 9; 14268 | 20.7% | 10.6% | 14.1% | 1.3% | 11.5% | 41.7% | `frontdoor.(*door).shakeHands` 14%, `line.(*corked).Write` 4%, `rpc.(*outbox).writeAll-range1` 4%, `wire.(*Codec).Fixed` 3%, `frontdoor.(*intakeConn).Read` 2%, `frontdoor.(*door).receive` 2% |
| hostile | 4; 44 | 11.4% | 18.2% | 9.1% | 2.3% | 31.8% | 27.3% | `record.Key.Verify` 25%, `record.Box.Open` 9%, `censor.(*sieve).findBinary` 5%, `live.(*news).add` 5%, `live.(*news).exchange` 5%, `rpc.(*outbox).writeAll-range1` 5% |
| lifeline | 9; 17805 | 17.6% | 9.2% | 12.2% | 0.9% | 14.8% | 45.4% | `frontdoor.(*door).shakeHands` 9%, `line.(*corked).Write` 6%, `record.Key.Verify` 5%, `frontdoor.(*intakeConn).Read` 3%, `line.RationedTLS.Read` 2%, `frontdoor.(*door).send` 2% |
| node | 8; 22 | 18.2% | 22.7% | 4.5% | 22.7% | 13.6% | 18.2% | `node.noticeLog.add` 14%, `node.writeSnapshot.WriteStamped.func1.1` 14%, `record.Key.Verify` 14%, `host.supersede` 5%, `host.writeOnce` 5%, `record.(*Hash).Code` 5% |
| portal | 9; 25926 | 17.0% | 10.6% | 18.7% | 0.8% | 19.0% | 33.8% | `line.RationedTLS.Read` 12%, `host.(*Host).dialBound` 6%, `host.(*shortQueued).Write` 4%, `stream.(*Conn).open` 3%, `host.(*Host).dialProxy` 3%, `stream.Begin` 2% |
| proxy | 9; 396 | 12.1% | 25.8% | 42.2% | 0.0% | 0.0% | 19.9% | `border.pass` 13%, `host.(*Host).dialBound` 7%, `border.proxy` 7%, `border.(*conn).pumpIn` 6%, `border.ServeProxy` 5%, `border.handshake` 3% |
| relays | 5; 2993 | 8.2% | 21.2% | 13.9% | 0.3% | 16.9% | 39.5% | `live.mortalSocket.WriteTo` 7%, `stream.(*Admitted).Answer` 5%, `stream.(*Server).Admit` 3%, `border.(*conn).pumpOut` 2%, `border.(*conn).pumpIn` 2%, `udp.readerOf.plainReader.func3` 2% |
