# The first bytes ride the first flight

**Problem.** At 150 ms, with the portal 40 ms behind, the first byte took 0.70 s. The targets are 0.55 s, and 0.40 s on the quickest carrier.
A hostile relay must not be able to replay a request (P7).

**Counting.** The inner TLS handshake and the request each take 190 ms, so 380 ms is the floor while no request travels as early data.
That meets both targets if the carrier's own handshake costs nothing: 380 over UDP, and 530 after TCP's. So the inner handshake stays as it is, and
P7 with it. Each carrier takes the inner ClientHello in its first flight, and the relay forwards it at once. A relay that replays those bytes gets
only a new ServerHello. Early data to the portal would save 190 ms more, but would need single-use tickets across siblings: not tried. Nor was TCP Fast Open.

**Measured** by `cd bench && go run ./border first-byte`: the shipped session and tunnel server, a yamux trunk over a carrier, and the kernel's TCP.
Milliseconds, 101 dials each, at a load average of 55 to 100 on 32 cores. Package `tunnel` cannot yet dial a new carrier, so ours include a
handshake with a shim on loopback.

| | no loss: median | p90 | 1% each way: median | p90 | 5%: median | p90 | bytes up and down |
|---|---|---|---|---|---|---|---|
| TLS and WebSocket, as before | 696 | 699 | 698 | 1,322 | 704 | 1,701 | 4,600 and 4,500 |
| `tcp` | **547** | 552 | 548 | 740 | 739 | 1,553 | 5,500 and 4,800 |
| `udp` | **398** | 403 | 398 | 806 | 570 | 1,027 | 8,600 and 9,300 |
| `web`, nginx | 704 | 709 | 706 | 898 | 895 | 1,664 | 8,700 and 7,200 |
| `web`, Caddy | 704 | 710 | 704 | 900 | 900 | 1,819 | 8,700 and 6,800 |
| shadowsocks-libev, the target 40 ms behind it | 387 | 390 | 387 | 389 | 388 | 586 | 207 and 578 |
| the same, the target beside it | 304 | 307 | 304 | 307 | 305 | 1,320 | |

An earlier run had medians of 548 and 397 with no loss, and at 5% had 894 for the old carrier. The medians meet the targets by 2 or 3 ms, and the p90s do not.
Shadowsocks has no forward secrecy and no second party to distrust, so it sends its request at once.

**What it costs.** `udp` and `web` send about twice the old carrier's bytes in a dial. QUIC pads its first packets, and we pad again. That will
show on a thin line, which was not measured.

**The handshakes.** The stream carriers use Noise NKpsk0, and `udp` uses QUIC's own TLS. Both prove the relay's key, so one client cannot pose as the
relay to another. Noise's ephemeral keys do not look random, so its messages travel sealed under the secret, which spares us Elligator.
QUIC's early data needs a ticket from an earlier connection, so the first bytes go in the ClientHello's ALPN list.
