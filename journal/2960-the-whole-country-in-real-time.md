# 2960: the whole country, in real time

**Result.** At 3f07f41a the whole country's wave ran in real time for the first time since the redesign. 80.0% had a relay within 15 s, and 70.7% traffic within 8 s. No promise was broken, and nobody moved by mistake.
**The run is void,** for a fault of the check of readiness, [below](#why-it-is-void). The council was idle half of the time. Lifelines and gateways were full, two portals tipped over, and late controls cost clients far more than their lateness.

**The questions, each written before its run.**

1. `surge` has a crowd, restarts and a partition, and none of those has run on real machines with this harness. Does a twentieth of it, at 3f07f41a, come through valid and clean, with its machines as full as the whole's?
   We expect one fault of the harness, and that the crowd fills the machines of phones, so that 95% have a relay in 15 s.
2. What limits the whole country in real time at 3f07f41a? Its 400,000 phones need 1,400 cores, so no smaller run can say.
   We expect 90% with traffic in 8 s, 75% with a relay in 15, and a p99 of 30 s. The council should set the median, and a few full machines of phones the tail.

| | machines of 8 cores | core-hours | verdict | a relay: within 15 s; p50; p99 | any path within 8 s | crowd that connected | downloads that went on |
|---|---|---|---|---|---|---|---|
| 1. a twentieth of `surge` | 15 | 18 | valid and clean | 94.6%; 8.7 s; 16.8 s | 100% | 100% | 100% |
| 2. `surge-short` | 253, of 256 | 297 | **void,** and clean | 80.0%; 11.8 s; 37.7 s | 70.7% | 99.96% | 99.7% |

The second was to have been all of `surge`. But the first showed that this code could not meet the target, since 7.9% moved twice and took 14.8 s at the median, and that nothing happened after the wave's first minute.
So `surge-short` was given the crowd's spike and the member's restart, and the 180 core-hours that this saved let the mended code run all of `surge` ([2962](2962-all-of-surge.md)).

    DROP=3 LIFELINES=15 SCENARIO=surge-short.toml country.sh host BIN DIR HOSTS INDEX --warmup 165s --profile 15s --overfull

The three slowest hosts were left out beforehand, and none afterwards. The programs were those of `varnia build`, which can be profiled.

## What it shows

**We were wrong about the council.** It computed for 32% of its time, made 28,000 moves in its best second with a member down, and shed only in two.

**A server of eight cores had four.** The cluster's network goes through a tunnel, which took up to 2.5 cores of a full host, and Varnia's proxy took 1.3 at a portal. A twentieth has 1.3 to 1.8 times the servers for each person, and so showed none of this.

| full, in seconds after the wave | what it did | what that cost |
|---|---|---|
| lifelines, 1 to 10 | each admitted 800 to 1,600 calls a second, and they shed 1.5 for each person. Garbage took 27% | the miss of the 8 s |
| gateways, 1 to 5 | each took 3,000 new connections in the first second, and they shed 0.9 requests for each person | the council was first heard at 3.0 s, against 1.4 in the twentieth |
| portals, from 1 | each used about 3.4 cores before any mover came, while it watched 340 relays | see below |

**Who was late.** Of 79,191 whose relay was blocked, 9,215 took over 12 s to decide to move.

| of those | where | why |
|---|---|---|
| 39% | behind 2 of the 32 portals | They had the same load as the rest, but fell behind and stayed so, for 13 and 27 s. Their facts vouched for nothing, dead relays were replaced at 17 to 24 s, and movers were told that there was no room |
| 16% | on 6 of the 176 machines of phones | Three were full to the end. Two of those lost a fifth to their hosts; the third had been given a quarter more people than most |
| the rest | evenly over all homes | They had a fact by 5 s, and 3% of all still decided only at 18 to 26 s |

The record cannot say what the last lacked, so we throttled the gateways and the lifeline of 360 people online, and traced each verdict. That gave waits of up to 18 s, by three routes, and a fourth was found later. That they are the whole's too is an inference.

1. A control that fails is a lapse, so the 5 s begin again. The next goes to the lifeline, which is slower still but is judged by the gateway's round trip. So the 5 s ended at 9.6, then 13.6, then 15.7 s, while the council's answers were arriving over the same line.
2. Each late ping wastes a trial and raises the number needed, and further trials are spaced ever wider. That adds 3 to 5 s after the gateway is well.
3. A slow first answer leaves the clock unsure by 1.5 to 3 s, which every fact must outwait.
4. A ping that a gateway refused slept for 8 s.

**Second rounds** miss the 15 s nearly always. 3.7% moved twice, at a median of 18.4 s. And 9% of those whose relay died were given a successor that was blocked, at 18.2 s.

## Why it is void

28 relays were "neither registered nor in reserve" at time zero. Each had been founded with an empty home, opened ahead for newcomers. Their six portals were the last to reach the council as it began, by 0.2 to 1.2 s.
The council takes no newcomers at a silent portal, so it dissolved those homes and opened others. The relays were told that they were in reserve, 100 s before time zero, and nobody was affected.

The check was wrong to want a registration for a home that no longer existed. It now accepts the reserve where all of a relay's homes were empty. The run stays void by the check that it had.

## Sharing people by a host's power

In the twentieth one host's probe showed 5.0, against 8.4 at the median, and it had 86% of the slowest hundredth. So the probe [does find](2711-varnia-on-real-machines.md#no-probe-finds-the-machine-that-will-collapse) some bad hosts, and `--powers` now gives those fewer people.

| portions of 570 people online | hosts | power | busy in the wave: median; most | each host's p90: median; worst |
|---|---|---|---|---|
| 2 | 5 | 4.6 to 5.2 | 50%; 81% | 15.6 s; 17.2 s |
| 3 | 29 | 5.4 to 6.4 | 71%; 93% | 15.7 s; 23.6 s |
| 4 | 103 | 6.4 to 7.5 | 77%; 95% | 15.5 s; 37.7 s |
| 5 | 39 | 7.5 to 7.8 | 82%; 99% | 16.7 s; never |

Those figures leave out the people of the two portals. The weak hosts did as well as the rest, and none collapsed in the warm-up.
**The wrong guess** was to give the strong ones more: a tenth more power does not carry a quarter more people. No host now gets more than the usual share.

Varnia's own code is about a tenth of the phones' profile, and their collector 4%, so there is little left to cut there.

## The table

`surge-short`: 400340 people online, of whom 400340 had connected by time zero and the wave cut off 119440; 40000 relays, 10000 nodes, 22 gateways, 32 portals, 15 lifelines, and a council of 5 of 7.
Machines: 253, with 2024 cores in all. Each listed server could use 8.
Their cores' speeds were from 0.66 to 1.45, with a median of 0.95.

### The time taken, and the limit

| seconds | target | met it | p50 | p99 | the last | the limit | p99 ÷ the limit |
|---|---|---|---|---|---|---|---|
| traffic by any path | 99% in 8 | 70.67% | 5.8 | 17.6 | 34.4 | 1.0 | 17.7 |
| a relay | 99% in 15 | 79.99% | 11.8 | 37.7 | never | 5.8 | 6.6 |

Each limit is the longer of two times. One is the path: 4 round trips of 150 ms for traffic, and for a relay 5 and the 5s that a fault is given to pass.
The other is the work: everyone's roofline, below, divided by the cores of the role that it would fill for longest. That is 1.00 s (lifeline).
The work that this run did would by itself fill one role's spare cores for 9.00 s (lifeline).

### Phases

Seconds since the wave. A machine has finished when the last of its people has.

|  | people | p50 | p90 | p99 | machines: half | 90% | the last |
|---|---|---|---|---|---|---|---|
| noticed | 119440 | 0.6 | 0.8 | 0.9 | 0.9 | 1.4 | 4.8 |
| heard the council | 119438 | 3.0 | 4.5 | 6.5 | 7.5 | 11.7 | 33.4 |
| had a portal's fact | 119303 | 3.3 | 5.4 | 8.6 | 11.1 | 12.2 | 36.2 |
| **traffic by any path** | 119440 | 5.8 | 10.9 | 17.6 | 15.0 | 19.2 | 34.4 |
| decided to move | 82364 | 7.7 | 16.6 | 34.2 | 38.2 | 39.7 | 40.0 |
| moved | 82293 | 10.4 | 17.4 | 34.7 | 38.4 | 39.4 | 40.0 |
| decided to move again | 4455 | 17.1 | 27.7 | 37.3 | 35.0 | 38.6 | 39.1 |
| moved again | 4455 | 17.7 | 28.3 | 37.9 | 36.1 | 39.2 | 39.6 |
| **first byte by a relay** | 119440 | 11.8 | 19.3 | 37.7 | never | never | never |
| the same with no move, if the relay died | 36620 | 11.2 | 15.4 | 28.0 | 29.7 | 32.7 | never |
| with no move, if it was blocked | 527 | never | never | never | never | never | never |
| after one move | 77838 | 11.9 | 19.6 | 36.9 | 39.7 | never | never |
| after more | 4455 | 18.4 | 29.6 | 38.9 | 36.7 | 39.8 | never |

### What people waited for

By the phase that each client reported, and what it had heard.

|  | share of all waiting, in the first 19.3 s | mean seconds: the faster half | the slowest 1% |
|---|---|---|---|
| a timer, a newer fact or a successor | 34.4% | 2.72 | 29.5 |
| a relay, to answer | 13.6% | 1.45 | 2.38 |
| a retry, or news: "your relay does not answer, and the network cannot yet tell why" | 13.1% | 1.78 | 0.19 |
| the council, to move | 11.1% | 1.20 | 0.62 |
| a gateway and the council, to answer | 9.9% | 1.19 | 1.84 |
| the first byte | 4.2% | 0.46 | 0.10 |
| after a move: a relay, to answer | 4.0% | 0.31 | 0.61 |
| a timer, to notice | 3.7% | 0.43 | 0.53 |
| the portal's fact | 3.4% | 0.51 | 0.50 |
| after a move: a timer, a newer fact or a successor | 1.2% | 0.00 | 1.41 |
| after a move: the portal's fact | 0.5% | 0.00 | 0.18 |
| after a move: a gateway and the council, to answer | 0.3% | 0.00 | 0.09 |
| after a move: a retry, or news: "your relay has no room at the moment" | 0.3% | 0.00 | 1.34 |
| a processor, to begin | 0.2% | 0.02 | 0.03 |

### What each role did

Shares of all its cores, in the 19.3 s until 90% had a relay or the scenario ended. Its profiles divide its processor time: sending is that of system calls on sockets.
On disk is that of calls on files, and the time of threads that were blocked. A process waits for a processor when the kernel has queued a thread.

|  | count × cores | computing | sending | on disk | waiting for a processor | waiting for work, a timer or an answer | cores of the busiest process, in its busiest second | time stopped, having used its quota |
|---|---|---|---|---|---|---|---|---|
| council | 7 × 8 | 31.66% | 1.54% | 0.52% | 13.14% | 53.14% | 5.00 | 0.0% |
| gateway | 22 × 8 | 23.71% | 3.87% | 0.72% | 31.52% | 40.18% | 4.21 | 0.0% |
| portal | 32 × 8 | 24.39% | 9.92% | 1.03% | 48.42% | 16.24% | 4.24 | 0.0% |
| lifeline | 15 × 8 | 32.63% | 3.84% | 2.26% | 34.40% | 26.87% | 4.71 | 0.0% |
| node | 10000 × 1 | 0.31% | 0.05% | 0.11% | 1.37% | 98.16% | 0.11 | 0.0% |
| relays | 40001 × 1 | 0.23% | 0.04% | 0.00% | 0.44% | 99.29% | 2.67 | 0.0% |
| clients | 400340 × 1 | 0.12% | 0.01% | 0.00% | 0.28% | 99.58% | 2.82 | 0.0% |

The real machines, at the median and at most: 68.4% and 96.5% busy, of which their hosts took 5.9% and 44.3%. They sent 43.5 and 433 Mbit in each of the scenario's seconds. Full for 2 s or more: 50.

### Why the last were last

|  | people | their relay died | moved once | moved more often | never had a relay | others on their new relay, p50 | on a machine that was full for 2 s | on the one machine with most of them |
|---|---|---|---|---|---|---|---|---|
| all | 119440 | 33.7% | 65.2% | 3.7% | 0.6% | 239 | 31.2% | 0.8% |
| the slowest 10% | 11944 | 22.7% | 69.0% | 13.6% | 5.6% | 78 | 47.3% | 6.5% |
| the slowest 1% | 1195 | 1.7% | 49.0% | 6.7% | 55.6% | 40 | 48.1% | 15.6% |

| machine, by its people's p90 | people | p50 | p90 | the last | speed | busy | taken by its host | seconds full |
|---|---|---|---|---|---|---|---|---|
| 176 of 176: number 81 | 848 | 31.8 | never | never | 1.00 | 96.5% | 7.7% | 18.3 |
| 175 of 176: number 147 | 676 | 27.5 | 38.0 | never | 0.87 | 92.9% | 20.8% | 11.3 |
| 174 of 176: number 100 | 880 | 24.2 | 37.8 | never | 0.95 | 90.1% | 22.6% | 0.0 |
| 88 of 176: number 224 | 535 | 10.8 | 17.9 | never | 0.84 | 49.3% | 4.7% | 0.0 |
| 1 of 176: number 248 | 310 | 10.4 | 15.0 | never | 0.78 | 42.0% | 2.7% | 0.0 |

### What one person cut off costs

What the 40.0 s after the wave added to the calm before it, for each of the people. Kinds with no roofline are Varnia's own.

|  | processor ms | roofline | cores in calm | cores in the busiest 5 s |
|---|---|---|---|---|
| clients | 68.0 | 7.00 | 165 | 656 |
| portal | 9.22 | 1.40 | 45.8 | 105 |
| lifeline | 9.02 | 1.00 | 0.25 | 60.9 |
| gateway | 8.46 | 0.70 | 6.28 | 74.5 |
| proxy | 7.63 |  | 28.3 | 66.9 |
| node | 5.44 | 0.40 | 19.2 | 79.4 |
| council | 3.94 | 0.30 | 3.16 | 24.8 |
| relays | 2.64 | 1.00 | 98.4 | 137 |
| hostile | -0.01 |  | 1.67 | 2.47 |
| censor | -0.03 |  | 1.65 | 2.22 |
| machine | -2.72 |  | 22.9 | 15.4 |

| servers' own counters, summed over the role | added for each person | a second, in calm |
|---|---|---|
| `council_cut_off_total{carrier="tcp"}` | 3.25 | 0.00 |
| `council_cut_off_total{carrier="udp"}` | 3.35 | 0.00 |
| `council_moves_total{reason="block"}` | 6.09 | 0.00 |
| `council_questions_total{prospect="due"}` | 0.02 | 0.00 |
| `council_questions_total{prospect="seated"}` | 32.7 | 16.8 |
| `council_redemptions_total` | 6.15 | 0.00 |
| `council_shed_total` | 0.18 | 0.00 |
| `council_short_moves_total` | 6.08 | 0.00 |
| `council_vouchers_total` | 0.07 | 0.00 |
| `gateway_dials_total` | 3.05 | 73.6 |
| `gateway_requests_total{outcome="served"}` | 14.8 | 1712 |
| `gateway_requests_total{outcome="shed"}` | 0.86 | 0.00 |
| `lifeline_bytes_total` | 26286 | 26690 |
| `lifeline_calls_total{outcome="admitted"}` | 1.54 | 1.60 |
| `lifeline_turned_away_total{why="shed"}` | 1.54 | 0.00 |
| `portal_connections_total{carrier="tcp"}` | 0.69 | 951 |
| `portal_connections_total{carrier="udp"}` | 0.75 | 978 |
| `portal_gone_total` | 0.04 | 0.00 |
| `portal_probes_total` | 0.03 | 49.6 |

### Profiles at the peak

|  | processes; samples | garbage | scheduler | sockets | files | cryptography | the rest | the dearest of our functions, with the libraries that they call |
|---|---|---|---|---|---|---|---|---|
| censor | 1; 2597 | 18.2% | 3.9% | 2.1% | 0.5% | 65.0% | 10.4% | `record.BoxKey.Seal` 23%, `consttime.Pair` 21%, `consttime.(*point).Mul` 9%, `bls.Key.PointOf` 4%, `record.Key.Verify` 4%, `record.Seed.Derive` 2% |
| clients | 6; 6582 | 21.8% | 9.1% | 5.5% | 0.2% | 27.7% | 35.6% | `browser.handshake` 9%, `tunnel.handshakeWithPortal` 5%, `consttime.Pair` 4%, `bls.Key.Verify` 2%, `record.Key.Verify` 2%, `border.(*conn).pumpOut` 2% |
| council | 6; 28303 | 19.6% | 5.2% | 4.6% | 0.7% | 24.6% | 45.3% | `record.Signer.Sign` 6%, `record.Seed.Derive` 4%, `record.Key.Verify` 3%, `record.Box.Open` 3%, `rpc.(*outbox).write` 3%, `seating.(*orderedMap` 3% |
| gateway | 11; 39355 | 27.7% | 6.8% | 13.9% | 0.9% | 19.3% | 31.4% | `frontdoor.(*door).shakeHands` 27%, `frontdoor.(*h2Conn).read` 5%, `frontdoor.(*intakeConn).Read` 4%, `rpc.(*outbox).write` 3%, `line.(*corked).Write` 3%, `quota.(*Node` 2% |
| hostile | 2; 32 | 18.8% | 18.8% | 3.1% | 9.4% | 18.8% | 31.2% | `record.Key.Verify` 16%, `live.(*news).exchange` 9%, `live.(*news).add` 6%, `live.(*news).block` 6%, `censor.(*Eye).searchAt` 3%, `host.SyncDir` 3% |
| lifeline | 15; 71932 | 26.6% | 4.3% | 10.4% | 1.7% | 20.2% | 36.8% | `frontdoor.(*door).shakeHands` 16%, `record.Key.Verify` 7%, `frontdoor.(*h2Conn).read` 6%, `line.(*corked).Write` 3%, `frontdoor.(*intakeConn).Read` 3%, `lifeline.(*accounts).since` 3% |
| node | 8; 32 | 15.6% | 12.5% | 12.5% | 9.4% | 25.0% | 25.0% | `record.Key.Verify` 12%, `node.noticeLog.add` 9%, `record.Box.Open` 6%, `rpc.(*outbox).write` 6%, `rpc.readHeader` 6%, `wire.(*Codec).Fixed` 6% |
| portal | 8; 34315 | 22.8% | 5.5% | 28.6% | 1.3% | 15.2% | 26.6% | `host.(*Host).dialBound` 16%, `line.RationedTLS.Read` 13%, `host.(*shortQueued).Write` 4%, `host.(*Host).dialProxy` 3%, `stream.(*Conn).open` 3%, `quota.(*Node` 2% |
| proxy | 9; 276 | 13.0% | 22.8% | 41.7% | 0.4% | 0.0% | 22.1% | `border.pass` 10%, `host.(*Host).dialBound` 8%, `border.(*socksReader).reply` 6%, `border.proxy` 6%, `border.ServeProxy` 4%, `border.associate` 4% |
| relays | 6; 4480 | 15.0% | 18.9% | 13.7% | 0.0% | 13.7% | 38.8% | `live.mortalSocket.WriteTo` 5%, `stream.(*Admitted).Answer` 3%, `border.(*conn).pumpOut` 3%, `udp.acceptQUIC` 2%, `stream.(*Server).Admit` 2%, `border.(*conn).pumpIn` 2% |
