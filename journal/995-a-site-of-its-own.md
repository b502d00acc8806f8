# 995: A TLS carrier that is its own site

**Problem.** Some lines drop every stream that does not begin like TLS. Only `web` passed them, and it needs the volunteer's domain. Behind such a border a newcomer was still offline after three puzzles.

## How others were found

From excerpts of the threads named, which are in `net4people/bbs` unless stated. None was run.

| design | how it works | how it was told apart |
|---|---|---|
| ShadowTLS | Passes the handshake to a third party's site, and then takes the connection over | Version 1 by its client's hello, and by what followed the handshake (322). Version 3 by four bytes added to each record, so that tickets had the wrong length (481) |
| REALITY | A mark in the hello chooses between its own TLS and passing all to a third party's site | It did not send that site's tickets after the handshake (481). A replayed hello reached its own stack and an altered one the site's, and the two bore different numbers of empty records (576). In Iran, users suspected a check of the name against the address (`XTLS/Xray-core` 2451), though one test with no proxy was not blocked (277) |
| WebTunnel | A secret path on a real site (263, 50) | Not by probes. It needs a domain, was reported blocked in Iran, and leaves TLS inside TLS visible (342) |

The first two share one cause: two servers behind one port. By reasoning, a hello that is passed on is also answered a round trip later than one that is not.

## Where the cover comes from

| option | why not |
|---|---|
| A third party's site, from a shipped list | The list marks every relay, and its names do not match their addresses. Strangers could reach that site from the volunteer's address, and through a CDN any of its customers. It has two servers behind one port |
| A neighbour's site, found by scanning | The same, and volunteers would be scanning their provider |
| A page of our own, or a generated one | Whatever only Hopscotch makes is a mark |
| An imitation of nginx or a router's page | Their TLS is not Go's, which shows at the first hello |
| A public certificate for the address | It needs an authority, and puts each relay's address in public logs |
| **The unconfigured state of Traefik or Caddy** | Chosen. Both are `crypto/tls` and `net/http`, so the relay can be the same code with the same settings. It opens no connection, so nothing can reach a real host |

There is one server, and the secret is shown inside TLS, bound to the session. So tickets, record lengths and the handling of odd records are the same for clients and probers, and even a first copy of a flight gets nothing.
The certificate's serial number is a MAC of its key, so that a client refuses an interceptor before it sends anything.

A server that answers everyone can be made to sign and send for everyone. One limit for all would let a flood keep clients out, so a hint in the session ID puts a new hello of a client's ahead. It changes no byte of the answer.

## What the comparison found

About 120 probes that finish no handshake, and 48 that do, go to a relay and to the real Traefik 3.7.1 or Caddy 2.11.2. My first version differed in eight ways, none of which I had foreseen:
two hybrid curves, ACME's protocol on each, a method over 32 bytes, one setting of HTTP/2, HTTP/2 with no TLS, PostgreSQL's opening, and how many bytes are awaited. All now match. Others surely remain.

The test of memory found that `net/http` keeps an HTTP/2 connection for its idle time, if it closes with streams open. That was 7 MiB for each run, outside every budget. The site now times idleness itself.

## Cost

`go test ./internal/carrier/kinds -bench . -cpu 1`: both ends on one core of a busy machine, three runs, before `tcp` was tuned.

| | a handshake | bytes |
|---|---|---|
| `tcp` | 1.25 to 1.28 ms | 484 to 500 MB/s |
| `tls` as Caddy | 1.98 to 2.06 ms | 654 to 671 MB/s |
| `tls` as Traefik, with RSA | 3.55 to 3.77 ms | 637 to 716 MB/s |

A dial takes one round trip more than on `tcp`, since the first bytes wait for the handshake. It takes about 4 KB more too, and so does each handshake of a portal's at a relay that it watches. No wave has been run on `tls`.

## Ports and the mix

Two relays in three take `tls`, and the rest `tcp`: a strict line then has most of the relays, and a rule against `tls` leaves well over the eighth that can be asked for.
Many routers refuse to forward 443, so a new relay tries it and falls back once the portal has failed to reach it for 12 s. That costs it a second puzzle.
At first it never went back, and an independent check found that a volunteer who opened only 443, a little late, stayed unreachable. It now tries both by turns, and keeps each solution. Asking the router first would not have found a provider's filter.

## What remains

- Every bound can be found by filling it. The cheapest is 2 MB on one connection, because what a visitor sends is counted as if it were all headers.
- Timing was not compared, nor were timeouts and TCP's own behaviour. The programs' timeouts are from memory.
- Made-up names do not resolve, and their pattern could be learned. How common these two servers are was not measured.
- A `standalone` server's gateway has port 443, so its relay does not help on a line that passes only that.
- The second client does not speak `tls`.
