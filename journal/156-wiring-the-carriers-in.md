# Wiring the carriers in

**Problem.** The carriers and `portmap` were built and tested (journals 150 to 155), but no role used them. Every relay still answered any TLS hello.

**What was done,** in 6d02c8f and 3868183. The old disguise, its certificate and `--site` are gone.

- **A contact** names its carrier, the listener's key and a domain, padded to 64 bytes. It grew from 114 bytes to 179, and still fits a ticket.
- **The portal's hello rides the first flight,** and the inner TLS is as it was, so P7 is too. A full relay sends one byte that no TLS record begins with.
  An "admitted" byte before every stream was not built: it would be a packet, or a wrapper, for nothing.
- **Only the client's race redials.** It sends one flight a dial. With the carrier's own three, five dials would have been fifteen.
- **Time** is in [journal 170](170-which-stamp.md).
- **A relay picks `tcp` or `udp`, and a port, from its seed.** Its carrier is part of its identity. Behind a web server its secret follows from the
  domain, so the server's configuration outlasts a move.
- **The router is not waited for.** One that says nothing takes 12 s, which every restart would pay. The relay assumes its last port, and moves if it is given another.
- **Rhythm.** The wait before an acknowledgement is 80 to 400 ms, the first ping comes after 0.7 to 1.4 s, and idle pings every 40 to 100 s, by the relay's shape.
  `Shape.KeepAlive` would have given up to 450 pings an hour, where a test allows a phone 110. QUIC's own keep-alives on `udp` do follow it.

**First byte,** by `cd bench && go run ./border first-byte`, now with no shim. Milliseconds at 150 ms, with the portal 40 ms behind; 101 dials each, once, at a load
average of about 75 on 32 cores. The old carrier's row is from journal 151.

| | no loss: median | p90 | 1% each way: median | p90 | 5%: median | p90 | bytes up and down |
|---|---|---|---|---|---|---|---|
| TLS and WebSocket | 696 | 699 | 698 | 1,322 | 704 | 1,701 | 4,600 and 4,500 |
| `tcp` | **541** | 543 | 542 | 1,149 | 546 | 1,412 | 2,900 and 3,600 |
| `udp` | **390** | 391 | 392 | 804 | 562 | 1,105 | 6,100 and 6,400 |
| `web`, nginx | 697 | 700 | 697 | 890 | 862 | 1,817 | 6,300 and 6,100 |
| `web`, Caddy | 697 | 701 | 698 | 1,043 | 890 | 1,725 | 6,200 and 5,800 |
| shadowsocks-libev, the target 40 ms behind it | 387 | 388 | 387 | 397 | 387 | 1,060 | 207 and 578 |

The `udp` row has its trunk on `udp` too, though the shipped trunk is on `tcp`.

**Floods,** by `cd bench && go run . jam`, once. At 3,000 connections a second, all 60 clients got through at their first try, on lines of up to 1.6 s. The carriers had
places for 512 to 2,047 strangers, which is 0.2 to 0.7 s of that flood and less than a lost segment takes, so they now have 6,144 to 8,191.

| flood | the relay before (journal 132) | now |
|---|---|---|
| empty connections | 138 MiB, 0.42 cores | 89 MiB, 0.38 cores |
| copies of a client's first flight | 340 MiB, 1.88 cores | 120 MiB, 1.14 cores |

**Mistakes.**
- The command gave the client library a TCP dialer and no other, so it had no UDP. Every trial passed, since the test country's clients do not go through the command.
  So did the demo, whose client paid to leave two sound relays in a row. We saw it in the log of a test that failed for another reason. A test now leaves a client only a `udp` relay.
- A portal's greeting first carried the inner hello, so it cost the portal a handshake and could push a client out of a full relay. A stream with no first bytes is now only a greeting.
- The larger limit on strangers first applied to `udp` too, where each is a QUIC connection. There it is 384 to 511.
- A relay could stop before its socket had closed, and then fail to listen there again. That voided a run of `cheap-attacks`, whose fake relays restart at once.

**Limits.**
- A `udp` relay that crashes sends no reset. Once it is back, its clients notice only when a request has gone unanswered for about 3 s.
- A censor who has the secret can flood with real handshakes. The places are shared fairly, but the processor's time is not. Not measured, nor is the memory of 3,840 streams over `udp`.
- The test country has no `web` relays, and `outsider` speaks only `tcp`. One test with real processes follows a volunteer who has nginx.
- BBR is asked for on every carrier's TCP socket. Linux gives it only to root, unless it is in `net.ipv4.tcp_allowed_congestion_control`. Behind a web server, that server's socket decides.
