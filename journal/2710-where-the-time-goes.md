# 2710: where the time goes

**Result.** The whole country's wave, at d667d37d, **in slow motion, void and not clean.** 48% had a relay within 15 s, and 33% had traffic within 8 s. For a relay p99 was 35.5 s, which is six times the limit.
The council was full, gateways and lifelines shed requests, and one machine of phones collapsed. [The table](#the-table) is below. It is a guide to what to mend, and no result.

**The questions, each written before its run.**

1. Varnia has not run on real machines in its present form, nor with over 3,833 people online. Does a tenth of the country, on seven machines that are as full as the whole would make them, come through its warm-up, its wave and its gathering? What does each stretch cost?
   We expect one or two faults of the harness.
2. Where does the time go when 120,000 of 400,000 are cut off, at d667d37d? That needs 700 GB, so no one machine can say.
   We expect the council to hold it to about 2,400 moves a second, so that under 40% have a relay within 15 s and p99 is about a minute.
3. Do 2,200 people fit eight cores in real time with the new client, and which setting of Go's runtime costs them least? The cost of waking a virtual processor differs from that on our own machine, so only such machines can say. A twentieth of the country will do.
   We expect that they just fit, and that one processor for each process saves a tenth.
4. With all of those changes, does the same twentieth meet the targets? If not, a run of the whole in real time would be wasted. We expect 99% with traffic in 8 s, and 95% with a relay in 15.

| | machines of 8 cores | core-hours | verdict | a relay: within 15 s; p50; p99 | any path within 8 s |
|---|---|---|---|---|---|
| 1. a tenth, in slow motion | 7 | 9 | valid and clean | 96.5%; 8.7 s; 16.1 s | 78.6% |
| 2. the whole, in slow motion | 66, of 68 | 181 | **void, and not clean** | 47.6%; 15.3 s; 35.5 s | 32.7% |
| 3. a twentieth, in real time, half way through the next changes | 15 | 7 | valid and clean | 79.4%; 10.9 s; 27.2 s | 95.0% |
| 4. the same, with all of them | 15 | 7 | valid and clean | 98.7%; 9.0 s; 15.6 s | 100% |

Each ran once, on virtual machines whose traffic went through tunnels. [2711](2711-varnia-on-real-machines.md) has the third, and what they showed of the harness. [2712](2712-a-twentieth-in-real-time.md) has the fourth.

## How the whole was run

It was `surge`'s population and wave, and the minute after it, with no crowd and no failing server: `surge-short`, but lasting 70 s, and with the usual patience of 120 s.
Fifty machines each held 8,000 people online, 800 relays and 200 nodes. The fastest fifteen, and the censor's, shared the 73 listed servers. The two slowest of 68 were left out beforehand.

    LARGE=16 SCENARIO=surge-short.toml country.sh host BIN DIR HOSTS INDEX --server-cores 8 --warmup 115s --profile 20s --overfull \
        --slow-motion 2,-101s:3,-58s:2,-41s:4,0s:3,10s:8,25s:7,45s:5,70s:3

**Servers' cores were divided too.** From time zero each had a quota of eight processor-seconds in each of the scenario's seconds, which in the wave is one real core. Each node had one.
What is still [flattered](2362-slow-motion.md#what-still-flatters) is how long one piece of work, a sync or a real round trip takes. That helps the council most.
The other way, servers shared busy machines, which is why their threads queued so much. And members had the fastest cores, at a speed of 0.9 to 1.06.

## What it shows

- **The council sets the median.** It computed for 92% of its time, and made 5,400 to 6,600 moves a second at best. Our guess of 2,400 came from [real time](1110-the-whole-country-at-last.md), with a member down.
  Opening sealed requests was its dearest function, at 18%, and garbage took 26%. Half of those who moved had decided by 12 s, and moved by 17.
- **Shedding feeds itself.** Gateways shed 6 requests for each person, and lifelines 8. A person then dialled 4.2 gateways, against 1.1 in the tenth, and cost the client 144 ms against 78. So a tenth, with a tenth of the servers, does not predict the whole: its council is idle.
- **Lifelines miss the 8 s even in the tenth.** There 6,000 people filled one of eight cores.
- **People mostly wait for timers and facts,** and not for their own processors. Half of all waiting came after a portal's fact had been heard and before a decision.
- **The slowest tenth are those with more to do.** 4% moved twice or more, because the new relay was blocked too, and they are 37% of that tenth. Only 61 on sound machines took over 45 s. The one that we followed met four blocked relays, and was then held for 40 s.
- **The slowest hundredth are one machine.** See below.
- **1.4% noticed only after 3 to 8.5 s,** in 548 homes and on every machine, whether or not they were downloading. In the tenth all had within 1.1 s. We did not trace it.
- **Nodes cost more than any listed server,** at 28 ms a person.

## The machine that collapsed

Machine 20 filled during the warm-up, and stayed full to the end, although its clock slowed to half the pace. Only 4,571 of its 8,094 people had connected by time zero. It had 36,000 TCP sockets, where the tenth's machines had 14,000.
Its probe was ordinary. But starting its nodes took 373 s of processor time, against about 140 on most, so its host was slow just then.

- **The run is void** because the censor's news reached that machine late, so two asks ended through relays that should have been blocked.
- **Violations: 3,598 of P1, 789 of `recovery`, 53 of P5 and 6 of `vouchers`.** Of 3,700 lookups that took over 30 s, 3,697 were on it. Every proof that the report shows of the next two is of its people or its relays; we did not trace the rest.
- **Six people on sound machines paid to leave one of its relays,** before the wave. The machine dropped 38,000 datagrams for lack of room. So their line to it may truly have failed for over 5 s while the portal's did not, which the rules let them pay for. That is a guess.
- **We ended its clients' processes by hand,** at 140 s, since it held all the other machines. About 1,200 of the 2,400 that it should have had in the wave are not in the table: they never got as far as asking, or were still waiting.
  Counted as failures, they would make both p99s "never".

Without its people, p99 was 32.2 s for a relay and 16.6 s for any path. That was chosen afterwards, and is no result.

## How the table is made

`varnia table` writes it from a run's record.

**Phases** come from what a client tells its user, and from two hooks that its audit already had. So they survive a rewriting of its insides, but cannot tell the 5 s from a wait for a newer fact: both are "checking".

**Each role's time** is measured by the kernel: processor time, the time that threads spent queued, and random samples of those that wait for a disk. Profiles divide the first into sockets, files and the rest.
The kernel's own count of waits for a disk needs root, and misses those for a journal. A pprof port in the shipped servers would have shown their memory to whoever could reach it, so only `varnia build` adds the profiler.
*A wrong first try* added the time for which a quota had stopped a server to its wait for a processor. But a server that has used its quota has computed for the whole period, so that was counted twice. It is now a column apart.

**The limit** is the longer of the path and the work. The path is the 5 s that a fault is given to pass, and five round trips. The work is each role's roofline for one person, times the people, over the role's cores:

| ms | counted as |
|---|---|
| member 0.04, or 0.3 for seven | a batched signature, and opening and answering three requests with keys that were agreed in calm |
| gateway 0.7; lifeline 1.0 | a handshake at 0.25, and four to eight requests at 0.1 |
| portal 1.4; relays 1.0 | the person's own handshakes, and two by which the relay is watched |
| nodes 0.4 | notices for two epochs |
| client 7 | five handshakes, and opening a contact at 3.3 |

Those are computed from the measured cost of the cryptography, at a speed of 1. With the servers of this run the work comes to 1.2 s, so the path is the limit for a relay.

## The table

`surge-short`: 400340 people online, of whom 396700 had connected by time zero and the wave cut off 117942; 40000 relays, 10000 nodes, 22 gateways, 32 portals, 12 lifelines, and a council of 5 of 7.
Machines: 66, with 528 cores in all. Each listed server could use 8.
Their cores' speeds were from 0.68 to 1.06, with a median of 0.77.

**SLOW MOTION: 2-fold from the start of the warm-up, 3-fold from -1m41s, 2-fold from -58s, 4-fold from -41s, 3-fold from 0s, 8-fold from 10s, 7-fold from 25s, 5-fold from 45s, 3-fold from 1m10s. These figures are a rehearsal, and no result.** Processor time counts in full. Waits for a processor, a disk or the real network are shortened by the factor.

### The time taken, and the limit

| seconds | target | met it | p50 | p99 | the last | the limit | p99 ÷ the limit |
|---|---|---|---|---|---|---|---|
| traffic by any path | 99% in 8 | 32.67% | 9.6 | 18.4 | never | 1.2 | 15.0 |
| a relay | 99% in 15 | 47.55% | 15.3 | 35.5 | never | 5.8 | 6.2 |

Each limit is the longer of two times. One is the path: 4 round trips of 150 ms for traffic, and for a relay 5 and the 5s that a fault is given to pass.
The other is the work: everyone's roofline, below, divided by the cores of the role that it would fill for longest. That is 1.23 s (lifeline).
The work that this run did would by itself fill one role's spare cores for 19.9 s (council).

### Phases

Seconds since the wave. A machine has finished when the last of its people has.

|  | people | p50 | p90 | p99 | machines: half | 90% | the last |
|---|---|---|---|---|---|---|---|
| noticed | 117872 | 0.8 | 1.0 | 5.5 | 8.0 | 8.0 | 64.5 |
| heard the council | 117643 | 2.9 | 5.8 | 11.5 | 13.7 | 17.4 | 135.7 |
| had a portal's fact | 116507 | 3.0 | 5.7 | 10.3 | 15.1 | 19.8 | 122.8 |
| **traffic by any path** | 117942 | 9.6 | 13.8 | 18.4 | 21.0 | 21.7 | never |
| decided to move | 80788 | 12.0 | 18.5 | 24.6 | 34.9 | 37.7 | 88.9 |
| moved | 80785 | 17.1 | 23.9 | 26.1 | 35.4 | 38.5 | 89.5 |
| decided to move again | 4863 | 26.6 | 31.5 | 34.0 | 34.4 | 38.3 | 38.8 |
| moved again | 4863 | 27.0 | 32.0 | 34.5 | 34.9 | 38.8 | 39.3 |
| **first byte by a relay** | 117942 | 15.3 | 24.5 | 35.5 | 77.9 | 83.0 | never |
| the same with no move, if the relay died | 36660 | 10.6 | 15.3 | 31.6 | 21.9 | 26.0 | never |
| with no move, if it was blocked | 497 | never | never | never | 4.3 | 20.8 | never |
| after one move | 75922 | 17.6 | 24.3 | 26.7 | 35.9 | 39.1 | never |
| after more | 4863 | 28.4 | 33.7 | 75.8 | 77.9 | 83.0 | 85.5 |

### What people waited for

By the phase that each client reported, and what it had heard.

|  | share of all waiting, in the first 24.5 s | mean seconds: the faster half | the slowest 1% |
|---|---|---|---|
| a timer, a newer fact or a successor | 40.1% | 3.58 | 30.0 |
| the council, to move | 18.1% | 1.21 | 1.33 |
| a retry, or news: "your relay does not answer, and the network cannot yet tell why" | 10.7% | 2.65 | 0.45 |
| a relay, to answer | 9.7% | 1.47 | 24.7 |
| a gateway and the council, to answer | 5.5% | 0.85 | 8.91 |
| a retry, or news: "the network is busy" | 5.5% | 0.48 | 0.27 |
| a timer, to notice | 4.9% | 0.77 | 0.58 |
| the first byte | 1.3% | 0.25 | 2.24 |
| after a move: a relay, to answer | 1.3% | 0.13 | 0.64 |
| after a move: a timer, a newer fact or a successor | 0.9% | 0.00 | 4.27 |
| a processor, to begin | 0.6% | 0.01 | 9.41 |
| the portal's fact | 0.6% | 0.10 | 2.03 |
| a retry, or news: "" | 0.2% | 0.02 | 0.11 |
| after a move: a gateway and the council, to answer | 0.2% | 0.00 | 0.25 |
| a retry, or news: "your relay has gone, and another is being found for you" | 0.1% | 0.01 | 0.01 |
| idle | 0.0% | 0.00 | 1.70 |

### What each role did

Shares of all its cores, in the 24.5 s until 90% had a relay or the scenario ended. Its profiles divide its processor time: sending is that of system calls on sockets.
On disk is that of calls on files, and the time of threads that were blocked. A process waits for a processor when the kernel has queued a thread.

|  | count × cores | computing | sending | on disk | waiting for a processor | waiting for work, a timer or an answer | cores of the busiest process, in its busiest second | time stopped, having used its quota |
|---|---|---|---|---|---|---|---|---|
| council | 7 × 8 | 91.90% | 2.32% | 0.92% | 4.86% | 0.00% | 8.45 | 33.1% |
| gateway | 22 × 8 | 57.85% | 8.42% | 0.26% | 33.47% | 0.00% | 8.40 | 12.5% |
| portal | 32 × 8 | 44.79% | 12.54% | 0.84% | 41.82% | 0.00% | 7.53 | 5.1% |
| lifeline | 12 × 8 | 56.34% | 6.64% | 1.45% | 35.57% | 0.00% | 8.49 | 11.2% |
| node | 10000 × 1 | 0.76% | 0.08% | 0.19% | 0.35% | 98.62% | 0.16 | 0.0% |
| relays | 40001 × 1 | 0.46% | 0.07% | 0.00% | 0.16% | 99.31% | 7.92 | 0.0% |
| clients | 400340 × 1 | 0.23% | 0.01% | 0.00% | 0.11% | 99.65% | 6.05 | 0.0% |

The real machines, at the median and at most: 63.0% and 99.1% busy, of which their hosts took 8.8% and 31.0%. They sent 164 and 978 Mbit in each of the scenario's seconds. Full for 2 s or more: 2.

### Why the last were last

|  | people | their relay died | moved once | moved more often | never had a relay | others on their new relay, p50 | on a machine that was full for 2 s | on the one machine with most of them |
|---|---|---|---|---|---|---|---|---|
| all | 117942 | 33.9% | 64.4% | 4.1% | 0.4% | 284 | 2.9% | 2.1% |
| the slowest 10% | 11795 | 14.5% | 56.3% | 36.7% | 3.9% | 208 | 10.9% | 9.0% |
| the slowest 1% | 1180 | 29.5% | 24.3% | 18.4% | 39.2% | 18 | 78.4% | 78.2% |

| machine, by its people's p90 | people | p50 | p90 | the last | speed | busy | taken by its host | seconds full |
|---|---|---|---|---|---|---|---|---|
| 50 of 50: number 20 | 1196 | 73.2 | never | never | 0.84 | 99.1% | 9.4% | 24.5 |
| 49 of 50: number 49 | 2423 | 15.5 | 24.7 | 82.2 | 0.68 | 70.8% | 15.6% | 0.0 |
| 48 of 50: number 27 | 2442 | 15.7 | 24.6 | 80.6 | 0.74 | 84.2% | 29.9% | 1.0 |
| 25 of 50: number 35 | 2311 | 14.9 | 24.3 | 80.2 | 0.68 | 63.4% | 17.3% | 0.0 |
| 1 of 50: number 32 | 2381 | 15.5 | 23.9 | 85.5 | 0.74 | 54.3% | 4.3% | 0.0 |

### What one person cut off costs

What the 60.0 s after the wave added to the calm before it, for each of the people. Kinds with no roofline are Varnia's own.

|  | processor ms | roofline | cores in calm | cores in the busiest 5 s |
|---|---|---|---|---|
| clients | 144 | 7.00 | 261 | 1313 |
| node | 27.6 | 0.40 | 26.2 | 184 |
| relays | 22.0 | 1.00 | 140 | 239 |
| portal | 20.0 | 1.40 | 77.5 | 176 |
| gateway | 17.7 | 0.70 | 22.5 | 172 |
| proxy | 17.6 |  | 51.6 | 146 |
| lifeline | 9.21 | 1.00 | 9.51 | 93.2 |
| council | 6.53 | 0.30 | 17.3 | 56.0 |
| hostile | 0.36 |  | 1.16 | 3.68 |
| censor | -0.12 |  | 2.92 | 3.11 |
| machine | -0.31 |  | 12.8 | 14.3 |

| servers' own counters, summed over the role | added for each person | a second, in calm |
|---|---|---|
| `council_cut_off_total{carrier="tcp"}` | 2.16 | 495 |
| `council_cut_off_total{carrier="udp"}` | 2.22 | 482 |
| `council_moves_total{reason="block"}` | 4.61 | 5.60 |
| `council_questions_total{prospect="due"}` | 0.04 | 0.00 |
| `council_questions_total{prospect="seated"}` | 7.94 | 18724 |
| `council_redemptions_total` | 4.61 | 5.60 |
| `council_shed_total` | 4.91 | 6.40 |
| `council_vouchers_total` | 0.02 | 0.00 |
| `gateway_dials_total` | 4.18 | 501 |
| `gateway_requests_total{outcome="served"}` | 20.5 | 18976 |
| `gateway_requests_total{outcome="shed"}` | 6.06 | 35.2 |
| `lifeline_bytes_total` | 20589 | 16356772 |
| `lifeline_calls_total{outcome="admitted"}` | 1.03 | 484 |
| `lifeline_turned_away_total{why="shed"}` | 7.91 | 11.2 |
| `portal_connections_total{carrier="tcp"}` | 0.58 | 649 |
| `portal_connections_total{carrier="udp"}` | 0.63 | 591 |
| `portal_gone_total` | 0.03 | 4.80 |
| `portal_writes_total` | 0.28 | 1054 |

### Profiles at the peak

|  | processes; samples | garbage | scheduler | sockets | files | cryptography | the rest | the dearest of our functions, with the libraries that they call |
|---|---|---|---|---|---|---|---|---|
| censor | 1; 4958 | 17.7% | 3.3% | 2.4% | 0.5% | 62.6% | 13.5% | `record.BoxKey.Seal` 21%, `consttime.Pair` 20%, `consttime.(*point).Mul` 9%, `record.Key.Verify` 5%, `bls.Key.PointOf` 5%, `bls.Signature.Decrypt` 2% |
| clients | 7; 30145 | 27.2% | 11.7% | 4.1% | 0.1% | 23.1% | 33.8% | `browser.handshake` 9%, `consttime.Pair` 4%, `record.BoxKey.Seal` 3%, `tunnel.handshakeWithPortal` 3%, `host.uptime` 3%, `record.Key.Verify` 2% |
| council | 7; 102683 | 25.7% | 2.1% | 2.4% | 0.8% | 37.3% | 31.7% | `record.Box.Open` 18%, `batch.All` 7%, `batch.All.func1` 5%, `record.BoxKey.Seal` 4%, `wire.(*Codec).Fixed` 3%, `record.Seed.Derive` 3% |
| gateway | 11; 122223 | 29.7% | 6.7% | 12.7% | 0.3% | 10.9% | 39.8% | `line.rationedTLS.Read` 16%, `line.(*corked).Write` 3%, `frontdoor.(*intakeConn).Read` 3%, `frontdoor.(*door).ServeHTTP` 2%, `rpc.(*outbox).write` 2%, `quota.(*Node` 2% |
| hostile | 7; 560 | 20.2% | 20.5% | 11.8% | 7.5% | 13.6% | 26.4% | `record.Box.Open` 11%, `host.writeOnce` 6%, `censor.(*tappedConn).Read` 4%, `record.Key.Verify` 4%, `live.(*news).exchange` 3%, `rpc.(*outbox).write` 3% |
| lifeline | 12; 131750 | 26.0% | 5.4% | 10.3% | 1.9% | 12.9% | 43.5% | `line.rationedTLS.Read` 13%, `line.(*corked).Write` 4%, `record.Key.Verify` 4%, `frontdoor.(*door).ServeHTTP` 3%, `lifeline.(*accounts).since` 2%, `frontdoor.(*intakeConn).Read` 2% |
| node | 8; 95 | 24.2% | 3.2% | 8.4% | 14.7% | 18.9% | 30.5% | `record.Box.Open` 15%, `wire.(*Codec).Fixed` 11%, `host.writeOnce` 8%, `record.Key.Verify` 6%, `listener.(*Listener).Accept` 4%, `host.Await` 3% |
| portal | 8; 70505 | 25.6% | 9.3% | 21.6% | 1.3% | 14.3% | 28.0% | `host.(*Host).dialBound` 11%, `line.rationedTLS.Read` 7%, `host.(*shortQueued).Write` 3%, `host.(*Host).dialProxy` 3%, `stream.(*Conn).open` 3%, `stream.Begin` 2% |
| proxy | 9; 1990 | 16.6% | 24.0% | 38.4% | 0.2% | 0.0% | 20.8% | `host.(*Host).dialBound` 10%, `border.pass` 8%, `border.ServeProxy` 7%, `border.proxy` 5%, `border.(*socksReader).take` 4%, `border.(*conn).pumpIn` 4% |
| relays | 6; 12227 | 15.7% | 28.4% | 12.9% | 0.0% | 10.9% | 32.2% | `live.mortalSocket.WriteTo` 5%, `stream.(*Admitted).Answer` 3%, `udp.readerOf.plainReader.func3` 2%, `border.(*conn).pumpIn` 2%, `stream.(*Server).Admit` 2%, `border.(*conn).pumpOut` 1% |
