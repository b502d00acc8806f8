# 1040: A crowd at a `udp` relay

**Problem.** In a [rehearsal](980-rehearsing-the-surge.md) two `udp` relays collapsed under about 350 movers each, and 16 people paid to leave them.
`bench/border`'s `crowd` repeats that: 350 people come within 2 s, each with an endless download, and the relay is held to a tenth of a core. They dial as a client does, but are not the client, so payments are not counted.

**Cause.** The listener yielded after every 32 datagrams, so in a full process they queued in the kernel, where nothing could see the wait. Every handshake was begun, and none ended before its dialer had given up and sent more.
"No room" came only after a handshake, and so could not shed any.

**Options.**

| | |
|---|---|
| Stop yielding | Not built. The queue would move into QUIC, where a packet can grow thirtyfold |
| Drop new flights in silence | Not built. Silence is what a block looks like, and the portal's probes would sometimes pass |
| A refusal under the secret alone | Not built. A censor who has the secret could keep people waiting at a relay that it has blocked |
| **A queue of our own, and a signed refusal while it is long** | Chosen |

The dialer turns the refusal into a stream that says "no room", so neither the client nor the portal's probe changed, and the relay tells its portal as before.
The same queue stands still while the listener frees memory, so newcomers are then refused too, and not ignored.

One run each, on three busy cores. A run lasts 20 s, or 12 s with a quarter of a core.

| share of a core | carrier | seconds to any answer, p50; p99 | to connect, p50 | MB carried |
|---|---|---|---|---|
| a tenth | `udp`, before (two runs) | never | never | 0 |
| | `udp`, refusing all while 100 ms behind | 0.6; 1.6 | never | 34 |
| | `udp`, letting a few through meanwhile | 0.6; 1.6 | never | 20 |
| | `tcp` | 3.3; 5.1 | 3.3 | 59 |
| | `tls` | **never** | never | 0 |
| a quarter | `udp`, as shipped | 0.3; 1.1 | 7.6 | 37 |
| | `tls` | 2.9; 6.0 | 2.9 | 26 |

Letting a few through gains nothing here. It is kept so that those who download cannot shut everyone else out, the portal's probes included.

**Left.** `tls` collapses at a tenth of a core. It has nothing cheaper than a handshake to answer with, so it would have to finish the newest first. That was not built.
