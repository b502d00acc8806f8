# 825: Bug 325, a shut ingress makes a sound relay look blocked (open)

**How it shows.** A firewall keeps relays from attaching to their portal, which can still dial them. After about 20 s it calls them responsive, and their users pay to leave, though the fault may pass within the minute (D18).

**Found by** the fixer of [bug 316](816-a-relay-that-is-still-redialling.md), of which it is the remainder.

**Cause.** To its portal such a relay looks like one that answers handshakes and chooses not to attach, whose users must be able to leave.

**Left to try.** A portal that hears none of many relays could hold that report back. Their users would then pay at their deadline, so it would help only with faults of 20 to 40 s.

**Test.** `TestBugAShutIngressMakesARelayLookBlocked`, expected to fail. So is the test of a relay that is [cut off twice](831-one-relay-is-still-redialling.md) before it attaches.
