# 997: A braid for frozen lines

**Problem.** Some lines stop each connection after about 16 KB. The client [waited for each stall](187-frozen-lines.md) and then resumed, so 200 KB took 81 s at p99, and people paid to leave sound relays.

**Options.** Only the last was built; the others' figures are arithmetic.

| | why not |
|---|---|
| Dial ahead, and resume the session before each freeze | Each connection repeats the portal's handshake, and loses its last frame. About 7 KB are left on `tcp` and 3 on `tls`, one round trip to the portal apart: 6 to 30 s a page, and a handshake of the portal's for each |
| Stripe the session's frames over several connections | It needs reordering and more buffers in `resumable`, and still a portal's handshake for each |
| Stripe below the tunnel, with acknowledgements and repeats | The tunnel already resumes after any loss |
| **Strands in order, below the tunnel, with no repeats** | Chosen. The kernel's buffers do the reordering. Portals see one ordinary connection, and the decision to pay is unchanged, since that connection serves |

**When.** One stall, with 13 to 24 KB on the wire, is enough. That will sometimes be chance, so a mistake is made cheap: a braid starts with few strands, and after 64 KiB it tries a long one.
The trial comes that late because 32 KiB are eight seconds of a capped relay's least share.

**Measured,** on three shared cores, one run each. Asks fetch 200 KB.

| scenario | relays | asks | p50 | p99 | within 15 s | paid to move |
|---|---|---|---|---|---|---|
| `frozen-default-mix`, at 5b39665d | `tls` and `tcp` | 450 | 5.2 s | 5.8 s | 100% | 0 |
| the same, earlier, with some `udp` | 78% of asks on `tls`, 9% on `udp` | 450 | 5.0 s | 6.2 s; the crowd 9.0 s | 99.8% | 0 |
| `frozen-lines-small`, before idle strands were ended | `tcp` and `udp` | 300 | 3.4 s; the crowd 4.3 s | 28 s; the crowd 36 s | 90% | 4 |

`frozen-lines` itself is half `udp`, so it should be expected to miss its target as the second row does. It was not run.
Behind nftables, on real processes with no delay, the first page took 1.2 to 4.6 s on a loaded machine, in ten runs.

**What failed: `udp` far away.** Each slow ask in the second row was on `udp`, or had moved. I first blamed the budget. The cause is QUIC's first timeout of 200 ms, which the library does not let us set.
With no data at all, a handshake came to 5.6 to 7.1 KB at a round trip of 150 ms, 12.4 to 15.7 KB at 300 ms, and 14.7 to 18.2 KB at 500 ms. So a client that remembers freezing asks to avoid `udp` when it moves.

**What remains.** Budgets are constants for each carrier, checked over twenty shapes; `web`'s is a guess, and untested. A line that freezes sooner, counts packets, or limits connections to one host defeats a braid.
So many short connections are easy to spot. A `tls` strand carries about 8 KB for a handshake of 5 KB, which the volunteer pays for.
