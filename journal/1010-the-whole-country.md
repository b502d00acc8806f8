# The whole country: a failed try, and two fifths

**Result.** `surge` has still not run whole: the one try failed in its warm-up, through a fault in Varnia. Two fifths of it then ran, and were **valid but not clean**.

**The questions, each written before its run.** A fortieth of the country fills 32 cores, so one machine can answer none of them.

1. Do the machines wait for each other on a real network, and how long does a large run spend outside its scenario?
2. Do the servers come up among 10,000 nodes, within their ports and open files?
3. Does `scenarios/surge.toml`, whole and unchanged, keep its promises? Are 99% of those online on a relay within 15 s, 99.9% of the crowd connected, and at most 15% of relays known?
4. Since that run failed: do two fifths of it, four times the largest so far, keep the promises, and what decides the waits?

| question | machines; cores | core-hours | answer |
|---|---|---|---|
| 1 | 3; 18 | 1 | Yes. The run ended 3 s after its scenario, where it used to take 45 |
| 2 | 38; 194 | 18 | **Void.** 400 nodes on four cores never finished starting, and P1, P5 and `recovery` were violated |
| 3 | 256, then 224; 1,792 | 304 | **Given up** 35 s before time zero |
| 4 | 103; 824 | 146 | No: below |

The machines were like those of [980](980-rehearsing-the-surge.md): virtual, on shared hosts, and some two or three times as slow as the rest.

## The failed try

Starting 256 machines took 204 s, and copying the programs 108 s. One machine was broken, and we lost 77 s in noticing that. We began again on 224, with 30 gateways, 46 portals and 8 lifelines.

Varnia named every portal in each relay's link, and a link then held 32. So every relay exited, and was restarted each second. Only the histories said so, and we first read one 100 s into the warm-up.
Forty relays and 46 portals on one machine would have shown it in seconds. We had tried that many portals, but without relays. What machine time was left could not hold the country.

It did show that members of eight cores were full for about 20 s when 10,000 nodes started at once, and then used one core.

**Next time,** run the exact numbers of servers with a tiny population first, and start a few spare machines. We estimate 520 core-hours for 256 machines, if nothing goes wrong.

## Two fifths

`scenarios/surge-two-fifths.toml`, once, at b94f317e with the changes below. Each machine had eight cores: one for the censor, 7 members, 13 gateways, 19 portals, 5 lifelines, and 58 for nodes, relays and clients together.
As in `surge`, half the relays were `tcp` and half `udp`.

| | measured | target |
|---|---|---|
| 48,533 online and cut off: p50; p99 | 14.3 s; **42.5 s** (25.5 s by any path) | p99 15 s |
| of them, on a relay within 15 s; at all | 53%; 99.89% | |
| the crowd of 32,000: connected; p99 | 99.99%; 29.8 s | 99.9% |
| relays known | 12.9% | 15% |
| violations | **32 of P1, 124 of P5** | none |
| mistaken moves, of 59,242 | **19** | none |

**One machine collapsed.** It had 276 relays and 2,750 people online, and its host took up to 3.5 of its cores. The others were full for about 20 s, and it for nearly two minutes.

- All 60 asks that failed were its clients', and so were all 61 lookups that took over 20 s. That accounts for P1, whose three shown lookups were answered after 30 to 31 s.
- Its relays were alive, but portals replaced many between about 115 and 140 s. The status of 86 of its 95 founding `udp` relays in service changed then, and of 43 of the 101 on `tcp`. It dropped 141,000 datagrams, and no other machine dropped any.
  The three violations of P5 that the checker shows are all there; the rest were not traced one by one. It looks like limit 49, with a full processor for a full line. But P5 says that a slow relay is not silent, so this is **open**.
- 63 people on other machines paid after those relays slowed. The checker counts 19 as mistaken. The others that we looked at had been given a successor that was blocked.
- Redials fed it. Its busiest relay took 2,838 connections for 300 people, and no other machine's took over 788.

Packing makes this worse than it would be: real phones do not take a relay's processor. But a volunteer's machine can be as slow.

**What decides the waits.** Without that machine's clients p99 is still 35.9 s.

| | p50 | p99 |
|---|---|---|
| the relay died | 8.0 s | 29.7 s |
| it was blocked | 16.8 s | 71.9 s |
| on the quarter of machines that were least busy before the wave | 12.1 s | 29.2 s |
| on the busiest quarter | 17.8 s | 117 s |

The first moves came 6 s after the wave, since a block is outwaited. Six members then gave about 2,300 a second for 15 s. At that rate the whole country's movers would need nearly 40 s, whatever the other machines.

| mean cores of eight, 6 to 10 s after the wave | | where one such process's time went |
|---|---|---|
| clients, relays and nodes | 7.2 | a client: a quarter in cryptography |
| lifelines | 7.1 | page faults 14%, garbage 12%, TLS handshakes 12% |
| gateways | 6.0 | garbage 18%, TLS handshakes 11% |
| portals | 5.7 | handshakes at watched relays 13%, clients' handshakes 9% |
| members, one of which was down | 5.7 | opening requests 19%, moves 19%, questions 14%, garbage and page faults 18% |

A member peaked at 1.0 GiB. 47,000 movers went to 222 homes in 40 s, up to 300 each.
In the warm-up one portal ran out of room and ended 33 downloads. A client that connects keeps a stream to a gateway for about 40 s, which probably filled its 10,000 sockets.

**`tls` relays** were in none of these runs. On three cores, with 50 relays and 300 online, of whom 92 were cut off, two runs with every relay on `tls` were valid and clean.
The relays took 18.0 and 17.8 s of processor time, against 14.0 and 14.7 s with half on `tcp` and half on `udp`. Clients and portals took about the same as before.

## What was changed

| found | by | change |
|---|---|---|
| A start time chosen by hand needed slack, and machines ran on for 135 s | reading | They wait for each other, to begin and to end. Two fifths were over and gathered 13 s after the scenario |
| Nodes would all turn to the gateways while members loaded their state | reading | The other servers start later |
| A node that got no processor for a second said that its directory was in use, and exited | 2 | It tries the lock once more |
| A portal kept an estimated 6,500 idle connections to nodes, and spent 23% of its time finding free ports | 2 | Beyond 1,024 servers it hangs up after 30 s. The gain was not measured by itself |
| A link named too many portals | 3 | It names as many as fit. A machine now gives up when a member ends in the warm-up |

## Left as they are

- **A portal's restart holds some asks for 10 to 25 s.** In the sixth rehearsal all 17 were people on a *blocked* relay of that portal. Such a relay is idle, so it learns of its dead uplink only at its next ping, after 8 to 25 s.
  Until then no sibling can vouch for it. Pinging sooner would be most of an idle portal's work, and a sibling does not know the relay's address. The lifeline is there meanwhile.
- **A portal's refusal has no retry hint.** Here people spent 1.2 s at p99 waiting after such a refusal, so it did not make the tail. A hint that shortened the client's doubling would add to the redials above. None was tried.
- **A gateway at ten times its capacity** ([976](976-a-portal-and-a-gateway-at-full-size.md)). Nothing new was tried.
