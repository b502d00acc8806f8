# 1030: A resolver proves its address

**Problem.** [992](992-requests-as-dns-queries.md) sent a forged source up to twice what the forger had sent. And since sources could be forged, its bounds could not be shared among them: 1,000 junk requests a second shut everyone out.

An answer repeats its question, so over UDP it is always the longer. Only proof of the address, or silence, can make up for that. Only the last option was built.

| option | why not |
|---|---|
| Truncate every answer, and so force TCP | It fails where only UDP passes |
| DNS cookies (RFC 7873) | They need the resolver's help, and that is the censor's |
| Never send more than came, by dropping every second query | Each drop costs the resolver a timeout |
| A cookie for the resolver's /24 | Whoever rents a neighbour's address could aim at the rest |
| **TCP, or else a cookie for the one address, which the client brings back in the name** | Chosen. One dropped query pays for ten answers with a cookie |

The client first asked for a cookie. With a resolver of many addresses every query was then some address's first, and none was answered. So it now begins with a wrong cookie, which sends the resolver to TCP.

Proved addresses share memory, places and openings by `quota`. At first each exchange had a context, which doubled its charge. A flood by the client's own resolver then evicted it, and the old test of that failed.

**Measured** with 992's Unbound, which has no TCP, on three busy cores. One run each.

| | a newcomer's page | after a block | sent to an unproved source, for each byte from it |
|---|---|---|---|
| as in 992 | 1.9 to 2.9 s | 8.8 to 12.1 s | under 2 |
| now | 4.5 s | 9.8 s | |
| with 5,000 junk requests a second, half with a good cookie | 4.5 s | 8.9 s | 0.99 |

**What remains.** A flood through a person's own resolver shares that resolver's part. A resolver with many addresses and no TCP does not work. Someone who has a resolver's cookie can forge queries from it, but could make it fetch as much by asking.
