# NAT-PMP from a library, and no PCP

**Result.** Our own client for PCP and NAT-PMP is gone, for jackpal/go-nat-pmp, which saves about 125 lines. A router that speaks PCP alone must now be set by hand.

**Problem.** The bounds of [225](225-measure-the-heap.md) and [230](230-what-one-portal-can-invent.md) took the program over its size. Of what could go, this guards no promise.
miniupnpd turns on PCP and NAT-PMP with one setting. We do not know how many routers have only PCP; a volunteer behind one is told which port to forward.

**What we checked,** by reading version 1.1.1. [155](155-a-port-at-home.md) had turned the library down because it cannot be cancelled.

| | |
|---|---|
| does it block? | for 128 s by default. We give each call 1 s, which is three tries. Our own client had 4 s, so a router that takes over a second is now missed |
| cancellation | there is still none. We check between its two calls, so a relay that is stopping waits for one call and for the removal: 2 s at most |
| whose answers? | its socket is connected to the router's port, and it checks the source, version, opcode and length. A neighbour who forges the router's address is believed, as before; the address that it gives is only a claim, which a call from outside tests |

The tests behind a real miniupnpd pass as before, without their PCP cases. No real router was tried.
