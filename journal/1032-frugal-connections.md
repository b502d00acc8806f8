# 1032: Frozen lines, on udp and at the front

**Problem.** With half the relays on `udp`, 90% had their page in 15 s, and 1.3% paid ([997](997-a-braid-for-frozen-lines.md)). QUIC repeats its handshake after 200 ms, which used up a strand. And the new padding of [1031](1031-first-bursts.md) would have used up those of `tls`.

**Choice.** A strand's shape is frugal, so the listener learns of it with no new field. Both ends then pad little, and on `udp` drop what QUIC repeats in its first second. Setting the library's first timeout is not possible for a dialer. Waiting a second on every flow would slow lossy lines.

Each change, in `braid`'s test on a fake clock:

| | the fullest `udp` strand | 200 KB each way on `tls`, at 500 ms |
|---|---|---|
| 997, with no data, at 500 ms | 18.2 KB | |
| repeats are dropped, at 300 ms | 15.8 KB | 26.5 s |
| less padding; lanes are added by the time since a strand opened, not since its dial | 11.9 KB | 10.5 s |
| and so a budget of 6,000, for 4,500 | 13.2 KB | |

| one run, at about 47fa54a0 | asks | p50 | p99 | paid |
|---|---|---|---|---|
| `frozen-lines`, on seven cores | 2,485 | 4.2 s; the crowd 4.7 s | 5.0 s; the crowd 5.1 s | 0 |
| `frozen-lines-small`, on three of those, beside a compiler | 300 | 4.3 s; 5.4 s | 9.2 s; 14.2 s | 0 |
| `frozen-default-mix` at f6e33648, whose p99 was 5.8 s before 1031 | 450 | 5.7 s | 7.3 s; 7.1 s | 0 |

**Both tests had spared the front.** With nftables freezing every connection, a person whose relay was blocked had not moved after two minutes, on any carrier. Their connection to the gateway kept freezing, which looks like a failing line, and so is no evidence.
Such a connection is now left at 9 KB, and the move took 7 s, or 15 s on `udp`. Doing so always would cost an open line two round trips for every few requests.

By arithmetic, a few amendments make the rosters more than one connection carries. So they can be asked for one at a time. A newcomer to a network with eleven had a page after 10.7 s.

**What remains.** A single reply of over about 8 KB cannot pass, and replies of seven members were not tried. The lifeline does not change its connections. Varnia freezes only those to relays. By their sizes, 3 of 200 first dials on `tls` would freeze before they end, and be repeated.
