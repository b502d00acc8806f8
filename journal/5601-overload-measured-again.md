# 5601: Overload, measured again

All of this ran on three cores of a machine whose load was 170 to 680, so only large differences mean anything.

## Gateways and portals together (4393)

At d2c8338 a tenth of a crowd connected in two minutes. That run's scenario was not found, so `scenarios/overload/short-doors.toml` stands for it: 400 people come in 10 s, while each gateway has 0.02 of a core and each portal 0.05, for good.

| run | connected in 2 minutes | a relay: p50; p99 | any path: p50; p99 | violations, mistaken moves |
|---|---|---|---|---|
| valid | all | 26 s; 74 s | 5.4 s; 17 s | none |
| void, since the clients were starved too | 92% | 78 s; never | 11 s; 76 s | none |

So the crowd drains while the shortage lasts. No change was made for that, and the earlier code was not run beside it, so the bug stays listed. The slow tail is bug 1403.

## Late gateways and stalled portals (465)

`late-then-stalled.toml` ran twice with the [lookup's deadline](bugs/4201-a-lookups-thirty-seconds.md). The valid run had no violation of P1 in 1,402 checks, and a p99 of 13 s.
In the other the machine was so full that only a third of its people had connected by time zero. It was void, and had **177 violations in 763,** with lookups of up to 82 s. They were not traced. The country's 624 were also all on one starved host. So the bug stays open, and `rough-wave` (3180) was not run.

## Ten times capacity (5602)

Goodput is the share of the peak that was answered in time. A gateway had a sixth of a core and 2 s (`bench gateway -cores 1 -share 6`), and a node one core and 1 s (`bench overload node`).

| | at twice | at ten times | runs |
|---|---|---|---|
| a node | 121% | 77%, all the rest with a hint, in 53 MiB | 1 |
| a gateway's handshakes | 48 to 97% | **13 to 41%** | 5 |
| a gateway on 64 connections of HTTP/2 | **2%** | **5 and 10%** | 2 |

**80% is missed.** By reading, the last row's requests wait in their sockets and not at the gate, since the door reads two at a time. They are then served in order, and 8,192 of them take 7 s. A CDN speaks HTTP/1.1 to a gateway, and a client has few requests open, so it needs a front of HTTP/2 before a pinned gateway. The way through nginx was not measured.

| tried, for handshakes | at twice | at ten times | verdict |
|---|---|---|---|
| A kernel's queue of 128, and not 4,096 | 52% against 48 | 34% against 24 | It lost a fifth at half the peak. Stale connections are not the main cause |
| Refuse after 0.1 s, and not 2, once refusals have lasted 2 s (96fcf1de) | 101 and 77% against 56 and 53 | 44 and 6% against 21 and 13 | Not kept. A wave of 6,000 had a p99 of 31 and 69 s, against 31 and 45. It deserves a quiet machine |

Half of the gate's turns go round the senders, and so to the oldest when each has one job. With a room of 2 s those are late for this benchmark, though not for a client, which waits 15 s.

## Not built

- **A hint in a portal's refusal (4399).** Relays and clients hold back by fixed rules. What a gateway leaves unread can have none.
- **4384.** Silence from overload and from a border look the same. DNS is already not offered while a lifeline carries the person.
- **4253.** The allowance for an upload keeps the users of a capped relay from paying. To end it early needs a dial that only tests the relay, or a portal that answers part of a frame.
