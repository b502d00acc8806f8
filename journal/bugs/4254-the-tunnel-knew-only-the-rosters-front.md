# 4254: through the tunnel, a client knew only the roster's front

**Found** by a model that changed a gateway's fronts as the guide says. Once the old name had left the CDN, connected clients went directly, and showed the gateway their addresses.

**Cause.** A signed front may have been given to one client alone, so none is used through the tunnel. That left only the roster's, which is somebody else's domain.

**Fix.** Through the tunnel a client dials as servers do ([2220](../2220-servers-need-no-front.md)): the URL's own host first. That is the same for everyone. A portal counts those addresses as gateways' too, so a bridge passes them.

**Cost.** If the URL's host does not resolve, the first connection of a run waits for that failure. With a bridge, bug 1237 covers that host as well.

**Test.** `TestAConnectedClientHidesItsAddressAfterAChangeOfFronts`. The first case passes on real processes.
