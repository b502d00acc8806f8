# 1892: A border that blocks `tls`

A model found it while measuring its [fix for 441](1891-no-survey-of-fronts.md), which caused it. Under a border that blocks every relay on `tls`, a client paid for two useless relays, and a newcomer who restarted for three.

**Cause.** Without the probes, the client only counted failed homes. That it was a newcomer was not saved.

**Fix.** It uses what its dials show anyway, and sends nothing new. A border that goes by the carrier must let TCP connect, to see the hello. So a new home whose address answers, and whose handshakes never finish, earns one try of another kind. If that fails the client says again that its line is strict. If it works, the next block does not send the client back to `tls`. The wallet keeps that no relay has worked yet.

| other option | why not |
|---|---|
| Take an answer from STUN for an open line | Those who can punch are already offered relays behind NAT, and a network may list no STUN server |
| Believe the same sign from a relay that had worked | A strict border that cuts handshakes would waste a voucher at every block |

**Cost.** A strict line whose new relay is blocked already, in a way that lets TCP connect, now pays for one relay on `tcp` or `udp`. So does one behind a proxy that accepts every connection.

**The limit.** Take a strict border that has blocked this relay's address, and one that blocks all of `tls` and passes the rest. Let both drop the same packets to this relay, and spare fronts, as those of bug 1448 do. The client knows no second relay, so every party sees the same, even with probes. One needs a home on `tls` next and the other must not get one, so any design wastes a second voucher under one of them. This one guesses by where the dial stops.

**Still open.** An independent model's test of the fix found two cases that this proof does not cover. A probe could show a border that shuts port 443 to all but fronts, so two useless relays there are the price of not marking clients, and no limit. And with `tls` and one other carrier blocked, every client paid for three useless relays, as before the fix. A second try of another kind would save one, and cost a strict line one more. The second client's scenario `carriers` is such a case.

**Later: STUN as a witness.** The client asks STUN before every move anyway, and a line that passes it passes more than TLS to port 443. So one useless relay on `tls` then earns the try of another look, as a filtered one does. That mends the shut port wherever the network lists STUN servers and the line reaches them. It costs one relay on a line that passes only TLS and STUN, if its new relay is blocked already. The port that was lost is also [avoided first](2263-avoid-a-look.md). A filtered relay on `tls` has been tried by `tcp` too, so the next wish avoids both. With `tls` and one other look blocked, that leaves one useless relay at most.

**A border that stops only TLS** now costs no relay at all, since the same one takes [a second way](2281-a-second-way-to-the-same-relay.md). That cannot help where port 443 is shut.

**No rule can pass the marked test.** Its newcomer sees one silent relay on `tls`, and knows nothing else of its line. So does the newcomer of `TestABlockedAddressCostsAStrictLineNoOtherRelay` with one blocked relay. The first test demands another carrier next, and the second forbids it. Only a new witness can part them, and a border can spare any witness that is not a relay, as in bug 1448.

**Tests.** `TestALineThatShutsPort443AndPassesSTUNCostsOneUselessRelayAtMost`. `TestABorderThatStopsBothWaysToPort443CostsOneUselessRelay`, on real processes and with a restart. `TestALineThatBlocksTLSCostsOneUselessRelayAtMost`, which now says how the relays fail, and `TestABlockedAddressCostsAStrictLineNoOtherRelay`. `TestABorderThatLooksLikeTheOtherKindCostsOneMoreRelay` bounds the limit. The marked test went when [a second reading](bugs/2840-four-wasted-vouchers.md#1892-a-limit-by-a-longer-argument) made its case a limit.
