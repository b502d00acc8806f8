# 1033: What a prober and a survey still show, and one port for two roles

## A prober that sends much

**Problem.** Every byte from a stranger counted as 48 of memory until it left, so a relay hung up after 2 MB ([995](995-a-site-of-its-own.md)). The charge now follows what a server can keep. One connection sent 18 MB in 5,000 requests, by either HTTP, and was not dropped.

**That does not hide the bound.** By arithmetic, three or four unfinished heads of 1 MB fill it, and so do about a dozen connections with 250 requests each, for under 100 KB. Merging or holding back header lines would raise only the first figure, and was not built.
The real programs have no such bound, and a relay without one could be killed by anyone.

## Timing

`go test ./internal/carrier/tls -bench Prober`, with the real programs.

- **When it hangs up:** 21 of 22 cases agreed within a second. As Traefik, it waited 3 minutes for HTTP/2's preface and not 10 s, and sent no settings until that came. So one handshake had told it apart. Both are changed, and a test compares the settings.
- **How soon it answers,** in µs, as medians of 500 by turns on loopback. The relay shares the prober's process, which favours it. A wrong token costs no time.

| | handshake | page | with a wrong token |
|---|---|---|---|
| relay as Traefik; the real one | 3,575; 3,745 | 274; 418 | 258; 390 |
| relay as Caddy; the real one | 1,479; 1,758 | 282; 403 | 276; 403 |

## The survey still marks a user

Nothing was built. To learn that a line passes an unknown protocol, a client must send one.

| option | why not |
|---|---|
| Plain HTTP in its place | A border that allows only known protocols passes it, and a voucher is wasted |
| No survey: everyone claims a strict line until `tls` has failed | Nobody is marked, but everyone is on the relays at port 443, and the rest stand idle. It needs the model first |
| Survey one's own relay | A newcomer has none, and it marks the relay |

## One port for a gateway and a relay

A line that passes only 443 could reach a `standalone` server's gateway, and not its relay. The launcher now listens there, and hands each socket on by the name in its hello.
Copying bytes to a second port would have hidden clients' addresses from both roles' bounds. A gateway at port 80 would be TLS where none is expected.
