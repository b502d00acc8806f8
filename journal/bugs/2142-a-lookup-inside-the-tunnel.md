# 2142: A lookup beside `--tun` fails while the relay is blocked

**Found by** an independent model's test of the clients, on real processes, in 6 lookups of 6.

**How it showed.** `lookup` said that no gateway could be reached, while `doctor` reached one.

**Cause.** Only `doctor` put its sockets beneath the tunnel. Those of `lookup`, and of `invite` with no running client, went into it.

**Fix.** All three now do the same.

**Cost.** That needs root. Other users are refused, since through the tunnel they could [show their relay to an egress](2141-a-client-inside-anothers-tunnel.md).

**Test.** `TestALookupGoesPastATUNWhoseRelayIsBlocked`.
