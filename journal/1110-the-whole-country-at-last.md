# The whole country

**Result.** `surge` ran whole and unchanged, once. The checker judged it **void, and not clean**, and it missed both targets for waits. The servers came through, and nobody got a wrong relay or paid by mistake.
But six of the 150 machines that held the phones collapsed, and one of them ran out of memory.

**The questions, each written before its run.** A fortieth of the country fills 32 cores, so one machine can answer none of them.

1. A gateway among 10,000 nodes needs more than the 20,000 open files that it had in [1010](1010-the-whole-country.md). Do those machines allow what our systemd unit asks for, and does a lower priority work there? Two machines will tell.
2. Do 34 gateways, 46 portals and 12 lifelines start, and take in 40,000 relays within the warm-up? That has never happened. On two cores so many servers never finished starting, even with 40 relays.
3. Does `scenarios/surge.toml`, whole and unchanged, keep its promises? Are 99% of those online on a relay within 15 s, 99.9% of the crowd connected, and at most 15% of relays known?
   We expect to miss the 15 s: members of eight cores gave 2,300 moves a second, and about 90,000 people must move.
4. How many moves a second do seven members of eight cores hold since [1011](1011-work-that-nobody-awaits.md), when people hedge? The members alone need 56 cores.

| question | machines; cores | core-hours | answer |
|---|---|---|---|
| 1 | 2; 8 | under 1 | Raising the limit was refused, so we kept it and ran more gateways. A lower priority gets a ninth of a full core |
| 2 | 66; 528 | 42 | Yes, within 65 s. It found two faults: [below](#the-rehearsal) |
| 3 | 256, of which 252 ran; 2,016 | 579 | No. Too little machine time was left for a second run |
| 4 | 15; 120 | 37 | [Still 3,000](#the-council-alone) |

The machines were virtual, on shared hosts, with traffic through tunnels. The fastest was 2.3 times as fast as the slowest.

## The run

At 970915cc. Each machine had eight cores: one for the censor, 7 members, 38 gateways, 45 portals, 11 lifelines, and 150 that each held 2,670 people online, 267 relays and 67 nodes.
After a 5 s probe, the fastest seven took the council, the slowest four nothing, and the next slowest the gateways and lifelines. The warm-up was 190 s. Half the relays were `tcp`, and half `udp`.

| | measured | target | without the six machines' clients |
|---|---|---|---|
| 119,584 online and cut off: p50; p99 | 24.8 s; **never** | p99 15 s | 24.2 s; 84.6 s |
| of them, on a relay within 15 s; within their 120 s | 28%; 96.96% | | 29%; 99.96% |
| on a relay or the lifeline within 15 s | 53% | | 55% |
| the crowd of 79,867: connected | **98.04%** | 99.9% | 99.99% |
| relays known | 12.8% | 15% | |
| mistaken moves, of 149,075 | none | none | |
| interrupted downloads that went on | 97.1% | | |

The last column was chosen afterwards. It shows where to look, and is no result.

**Why it is void.** At 325 s of 360, one machine had 105 MiB left. It stood still for 9 to 11 s, and a process of its clients was killed, so that history is not whole. The generator was on time, and no link failed.

| promise | checked | violated | where, for every one |
|---|---|---|---|
| P1 | 665,260 | **6,618** | Lookups that took over 30 s, by clients on 16 machines that were each full for 47 s or more: 85% on the six. Three quarters were answered in the end |
| P5 | 793,558 | **165** | Sound relays of the machine that stood still, replaced between 330 and 340 s. That is limit 47 |
| `recovery` | 632,497 | **35** | Clients on two of the six: 33 waited through a calm minute, and 2 last check-ins got no answer |
| P2, P3, P4, P6, P7, identities | 6,383,626 | none | |

Until then no sound relay had been replaced, though six machines had been full for minutes. In [1010](1010-the-whole-country.md#two-fifths) one such machine gave 124, and 19 mistaken moves.
Since then relays [say that they are slow](1120-slow-is-not-broken.md), and Varnia's claim their memory. We did not measure those apart.

### The collapse: bug 470

5,220 of the 5,268 asks that failed were on six machines, which stayed full for 150 to 300 s. Their hosts took 0.3 to 2.4 cores from them beforehand, so they were not all slow ones. The servers had room again a minute after the wave.

Each went from 7,400 TCP sockets to 39,000 to 58,000. That is 34 to 55 more for each person who was waiting, and there were 38 gateways. Its clients took up the memory too, while its relays stayed under 2 GiB.

A client that is held up for 15 s doubles the gateways that it tries, every 2 s, so that slow hostile ones cannot hold a lookup past P1's 30 s. It cannot tell that it is the slow one.
So it starts a handshake with each, and gets slower. A test shows all 38 under way at once. That this caused the collapse is our inference from the sockets: no profile was taken on those machines. A wide ping, and a poll for the time, also go to every gateway.
With 13 gateways, the collapsed machine of 1010 reached 19,000 sockets, and recovered.

Packing makes it far worse, since a thousand waiting phones shared about five cores. But a real crowd that is held up would also multiply the gateways' load, and show every gateway its addresses.
It is **open**. Not tried: a bound on handshakes at once, and widening only while the client's own timers are on time. Either must still get a lookup past 63 slow gateways.

Of the other 48 failures, 30 were on a seventh busy machine. The last 18 each had four homes in turn within their 120 s, and the lifeline meanwhile.

### What decides the waits

| without the six | p50 | p99 |
|---|---|---|
| the relay died | 13.2 s | 64.4 s |
| it was blocked | 31.6 s | 89.4 s |
| on the best 15 machines | 15.0 s | 58.6 s |

**The council.** It made 115,000 moves in the minute after the wave. From 10 to 55 s it averaged 2,370 a second, with one member down until 33 s. The rate fell to 1,250 for the ten seconds around that member's return, which we did not trace, and then rose to 3,660.
So no number of other machines would have met the 15 s. That needs about 13,000 a second.

**Open files.** Every gateway ran out: it held 10,000 connections to nodes, and then closed clients' to make room. It also failed to save members' checkpoints, 2,015 times in all. What this added to the waits is not known.

| mean cores of eight | in calm | 10 to 15 s after the wave | where one such process's time went | its peak |
|---|---|---|---|---|
| clients, relays and nodes | 3.2 | 7.1 | a client: cryptography 20%, page faults 17%, listing the paths to 38 gateways 9% | |
| lifelines | 0.6 | 7.2 | TLS handshakes 15%, garbage 14%, passes 8% | 1.0 GiB |
| members | 1.5 | 7.0 | opening requests 15%, questions 13%, moves 11%, garbage 10%, others' entries 6% | 2.0 GiB |
| gateways | 1.3 | 6.2 | garbage 18%, TLS handshakes 11% | 1.4 GiB |
| portals | 3.2 | 5.2 | system calls 17%, cryptography 15%, garbage 13% | 1.3 GiB |

Those cores include the tunnels, Varnia's proxies and what the hosts took. The lifelines were full for half a minute. The checker took 5 minutes for 3.4 GB.

## The rehearsal

It had all 40,000 relays, 2,000,000 identities and 5,000 Sybils, but 1,500 nodes and 20,000 online, for 50 s. Four or five servers shared each machine. It was valid and clean, with a p99 of 23.7 s.

| found | change | gain by itself |
|---|---|---|
| A member spent a third of its time sorting and looking up all the operator's changed relays, 15 times for each poll of each portal | It does so once. The answers are the same | `BenchmarkDieOff` with one member, and 46 portals of one operator: 93 s of processor time, then 56. Grants' p50 5.5 s, then 3.9. One run each, on two cores |
| The censor knew 3.8% of relays, and should have known 12.8%. Its first Sybils probably held up the rest at one lock. **The wave would have been a third too small** | In Varnia, all tell what they know before any sets to work. A race fetches its shard once, and the censor has its whole machine | 12.8% |
| Fresh memory took 5 s a GiB there, and page faults 18% of the relays' time in 1010 | Varnia's packed relays claim theirs in the warm-up, as its clients do | not measured |

Each portal is still told of every change at its siblings, once for each of 14 epochs. So that work grows with the square of an operator's size.

## The council alone

At 970915cc, as in [972](972-ten-thousand-moves-a-second.md), but with people who hedge, played by eight machines. A first try measured nothing: we left out `-port`, so machines chose different ones.

    go run . wave -members A,B,C,D,E,F,G -port 7100 -at TIME -play "member 0" -blocked -identities 10000000 -relays 100000 -gateways 48 \
        -n 180000 -over 60s -then 240000/60s -then 300000/30s

| offered a second, in turn | moved a second: mean; worst 5 s | waits | gave up after 25 s |
|---|---|---|---|
| 3,000 for 60 s | all | p50 1.5 s, p99 2.1 s. In 972 p99 was 3.6 to 5.8 s | none |
| 4,000 for 60 s | 2,640; 2,120 | p50 10 s, of those moved | 25% |
| 10,000 for 30 s | 2,450; 1,260 | p50 11 s, likewise | 74% |

So 1011 did not raise the ceiling. Each member used 770 to 800 s of processor time for 437,762 moves, or 1.8 ms each, and up to 3.1 GiB. No answer was wrong, though seven gave a home without its registration. The generators were at most 0.8 s late.
