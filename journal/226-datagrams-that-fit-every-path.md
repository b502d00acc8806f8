# Datagrams that fit every path

**Result.** No datagram is over 1,232 bytes, which is what IPv6's least MTU leaves. `udp` now works on such paths at its full speed. Downloads cost nothing more, and uploads 8 to 21%.

**Problem.** A shape's largest datagram had 1,256 to 1,372 bytes: QUIC's 1,200 at least, and our 56. Where those were dropped a handshake passed, since its packets are cut small, and then nearly nothing did.

**Choice.** Each shape's largest is now from 1,116 to 1,232, so relays differ as widely as before. A listener's QUIC packets fit one datagram. The library holds a dialer's to 1,200 or more, so they
are cut in two, and are made as large as it allows. Losing either half loses both, which is what uploads pay for.

Not built: probing each path, which keeps uploads' speed, but is one more mechanism, and a pattern common to all relays; and a smaller header, which would leave every relay the same largest size.

**Measured,** by `cd bench && go run ./border narrow`: Mbit/s of the bare carrier over 10 s, through 20 Mbit/s at 150 ms. Median of five relays.

| the line's MTU over IPv4, and its loss | down, before | after | up, before | after |
|---|---|---|---|---|
| 1,500 | 16.7 | 16.8 | 16.9 | 15.6 |
| 1,500, 1% | 16.4 | 15.8 | 16.8 | 14.8 |
| 1,500, 5% | 15.0 | 15.0 | 15.5 | **12.3** |
| 1,308 (datagrams of 1,280) | 0.0 | 16.7 | 0.0 | 15.8 |
| 1,280 | 0.0 | 16.8 | 0.0 | 16.1 |
| 1,260 (the room of IPv6 at 1,280) | 0.0 | 16.8 | 0.0 | 15.4 |

A real client's download through relay and portal, by `go run ./border throughput udp`, made 34.7 Mbit/s before and 37.2 after, and with 1% loss 28.9 and 27.8. The machine was busy.

**Not tried:** IPv6 itself; paths narrower still, which fail as before; and `go run ./border rules`, to see whether the pairs of sizes in an upload give a watcher a new rule.
