# 1044: The tunnel's speed, on quiet cores

716a06f2 and 1aff5bf2 ran in turn, three times each, on 32 cores (AMD EPYC) that ran nothing else. Six of `bench/border`'s benchmarks ran at once, each on cores of its own.
[performance.md](../docs/performance.md#carriers) has all of the second's figures. These are medians, before and after:

| | `tcp` | `tls` | `udp` | Hysteria |
|---|---|---|---|---|
| 5% loss, down, Mbit/s | 30.2, 34.5 | 29.4, 33.5 | 34.4, 36.2 | 41 |
| 5% loss, up | 30.6, 34.3 | 29.4, 32.8 | 21.9, 34.1 | 42 |
| no loss, up | 42.4, 43.0 | 42.3, 43.4 | 37.6, 40.5 | 43.3 |
| a page, ms | 1,834, 1,693 | 1,820, 1,693 | 1,849, 1,706 | 1,689 |
| a call beside eight neighbours, ms | | 245, **264** | 246, **268** | 232 |
| a portal's core, Gbit/s | 2.10, 2.28 | 2.05, 2.18 | 0.80, 1.46 | 0.93 |
| a relay's core | 2.66, 3.14 | 2.66, 2.89 | 0.35, 0.61 | |
| a portal's core with 2,000 slow users | 0.44, 0.47 | | | |

## What each change gained

These are two or three runs each, on three busy cores.

| change | gain |
|---|---|
| The kernel holds 30 ms of unsent bytes, not 16 KiB. `ss` showed BBR still starting after 9 s, marked as idle, with 13% sent twice | With 5% loss, 29 to 33 Mbit/s, measured with a fixed 256 KiB. It costs a call beside neighbours 20 ms; 50 ms cost it 53 |
| The limit on lag follows the best of many timed frames | With 5% loss `udp` now gets what it does with no such limit |
| A dialer fills QUIC's packets only as far as one datagram | Up 35 to 39, and with 5% loss 22 to 29 |
| A session's streams begin at 1 MiB. An object of 250 KB just overran 256 KiB | A page, 1,843 to 1,693 ms |
| QUIC hands over bursts | Nothing by itself, since loopback's window held only a few packets |
| With that, no round trip counts as under 2 ms | A `udp` relay's core, 0.4 to 0.7 |
| Datagrams' buffers are reused | A `udp` client's core, 0.46 to 0.52 |
| AES-GCM where both ends have it, and no peeking after a full read | A portal's core, 2 to 10% |
| `udp`: loss is heavy from 8%, heavy loss with a queue ends the start, and a dialer's first window is 2 MiB | Not measured apart |

**Tried with no gain,** by switches that were never committed: windows that never shrink, or that grow 32-fold; yielding before an uplink's write; waking the pacer half a millisecond late.
A floor on the round trip for the window alone did harm: the rate was then overrated, and half of all packets were dropped.

## What still misses

- **5% loss: 0.78 to 0.88 of Hysteria, against 0.9.** Plain TCP got 0.9 to 0.95. We lose most in the first three seconds. Five runs of 54 got under 16 Mbit/s, and three did before. In those that were watched the rate crept up from the start, as if BBR had ended its start early.
- **`udp` without loss: 0.94.** Its datagrams fit 1,280 bytes and have 56 of their own, which leaves about 0.95 at best.
- **TCP at 200 Mbit/s: 0.79 to 0.80.** Shadowsocks got the same 134 at 2c2c532b, so the kernel's 4 MiB for a socket is the likely bound.
- **A `udp` relay's core, and a portal's behind it.** The client is the bottleneck on loopback, so the servers idle and wake. The relay spends 29% in QUIC, 22% in sending, 13% in sealing and 14% in Go's scheduler. Reading in batches at the client was not tried.
- **Slow users: 0.47 on nine cores, and 0.79 on three.** The profile on three is flat: 35% system calls, 13% the scheduler and 12% ciphers.
- **A client's memory.** Since [1041](1041-a-clients-memory.md) the program's file has grown from 15 to 18 MiB, by the TUN's network stack. `udp` also holds up to 8 MiB in QUIC.

## Bug 293 is still open

A relay can part one person's 14 connections from 14 neighbours only by a credential. The lifeline's pass would do, but it is the same for a week, so a relay could follow its holder from address to address, or a portal could tie it to destinations.
It would take a token that is scarce for each identity and relay, and cannot be linked from one hour to the next. That was not built.
