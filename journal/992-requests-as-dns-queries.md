# Requests as DNS queries

## The problem

With every front blocked, a newcomer was not online after 80 s, and a person whose relay was blocked could not move. Relays were reachable, and so was DNS.

## Options

| question | option | outcome |
|---|---|---|
| What travels | A stream, as in dnstt: KCP, Noise and smux, with our TLS and HTTP inside | Reasoned. A query holds about 115 bytes, so the browser's TLS hello alone is 16 queries |
| | Each request as one message, sealed to the gateway | **Chosen.** A ping is one query. From dnstt we keep a random 64-bit name for the exchange, base32 up, TXT down, and polling |
| Forged sources | Short polls | A poll of 60 bytes would bring 512 |
| | Truncate every answer, and so force TCP | No gain at all for a forger, but it fails where only UDP passes |
| | Pad every name to 238 letters, answer with 220 bytes, and truncate past a surplus of 32 KiB/s for a /24 | **Chosen.** An answer repeats its question, so over UDP it is always the longer. The factor is under 2, where QUIC allows 3 |
| Holding an answer until the reply is ready | 250 ms | A guess. Longer holds were not tried |
| Hedging between gateways | As over HTTPS | Reasoned. Copies would share one resolver's limit, so only the first gateway with a zone is asked, and it goes last if it fails |
| The rate | 10 a second at first, halved at a loss, from 3 to 30 | Passes a resolver that allows 5 a second and loses a tenth of answers |

## Consent

The resolver is the censor's, and the zone is public. So each query says who uses Hopscotch. The flag alone is not enough to send one: every gateway's ways must have failed within 45 s, and they are tried again after each failure.
A device that comes back online with the flag set, and is not told so by `NetworkChanged`, can still send some before a front answers.

## Results

Real processes, on two busy cores. The resolver was Unbound, with strict QNAME minimisation, mixed case, 512 bytes, no TCP and ten queries a second. Times are from when the client says that it uses DNS.

| network | newcomer's first page | after the relay is blocked |
|---|---|---|
| one member, no delay, seven runs | 1.9 to 2.9 s; 20 to 22 queries | 8.8 to 12.1 s; 76 to 109 queries |
| the same, with 5,000 junk queries a second at the gateway, one run | 2.9 s; 22 queries | 15.5 s; 128 queries |
| four members, and 150 ms from resolver to gateway, one run | 11.1 s; 45 queries | 22.4 s; 116 queries |

Under that flood, of which a tenth were whole requests, the gateway used a quarter of a core and 209 MB. Its 64 MiB are live data, and the collector adds to them.

Finding that the fronts have all failed comes before that. It takes 9 s for one front that is dropped, and should take 5 s more for each other. Each move above includes earning its voucher.

## Not done

- Nobody browses through DNS. If relays are blocked too, pings by DNS show a working line, and the client pays for moves as on any line that filters relays.
- The name server does not share its 1,000 requests a second between resolvers, whose addresses can be forged.
- A zone is not a default, since it needs a delegation.
