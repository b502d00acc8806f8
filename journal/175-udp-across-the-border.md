# UDP across the border

**Problem.** Half of all relays now listen by UDP, and the test country could delay, lose and block only TCP. A carrier that went round the
border would pass every test.

**Options.**

| | |
|---|---|
| a network namespace with netem for each line | exact, but it needs privileges, and there are 40,000 lines. Not tried |
| a wrapper on the relay's socket | it sees only source addresses, which 500 clients share. Not tried |
| **a wrapper on the dialer's socket, as for TCP** | the same `Link`, so every fault acts on both with no code of its own |

A datagram waits in the same line as that client's TCP, pays for its 28 bytes of headers there, and pays even if it is lost further on. Imitated TCP
pays for neither headers, acknowledgements nor retransmissions. "Port unreachable" crosses the link like any packet, so a killed relay refuses, and one
that died off is silent. Floods and the jammer send a `udp` relay datagrams.

Two things would have made UDP's life easier, and were closed.
- A packed relay that is crashed still runs its `Close`, and would have told each peer. A dead process tells nobody, so those datagrams are dropped.
- Portals are real processes, and get their links from a SOCKS5 proxy. To probe a `udp` relay they would have had to go round it. So `host` now asks
  a proxy for UDP, as an operator's portal would need to. SOCKS5 cannot tell of a closed port, so to a portal a killed `udp` relay is silent.

**Measured,** with the two carriers alone over one link: seconds to dial, exchange a message and fetch. Median of nine, and the worst.

| line | `tcp`, 100 bytes | `udp`, 100 bytes | `tcp`, 200 KB | `udp`, 200 KB |
|---|---|---|---|---|
| 150 ms | 0.48 (0.53) | 0.34 (0.37) | 0.47 (0.49) | 0.72 (0.75) |
| 150 ms, 1 Mbit/s | 0.53 (0.56) | 0.39 (0.41) | 2.14 (2.21) | 2.15 (2.17) |
| 150 ms, 1% loss | 0.46 (0.97) | 0.33 (0.48) | 2.09 (2.27) | 0.72 (0.88) |
| 1.2 s, 3% loss, 200 kbit/s | 4.79 (9.05) | 2.96 (6.72) | 27.8 (29.7) | 12.0 (16.6) |

On a clean line TCP has the easier time, since its slow start is not imitated and QUIC's is real. Under loss UDP is two or three times quicker. It
loses the same share of packets, but runs its own BBR, while TCP is held to Mathis's formula, as CUBIC would be (journal 152). A relay whose kernel gives it
BBR would do better than these runs say.

**Not imitated:** reordering, a NAT that forgets a flow, and a line's queue of under 512 KiB.
