# 1661: A neighbour in the tunnel

An independent model's test of the client found it. Under `--tun` with forwarding on, a neighbour who uses the machine as a router comes out at the portal.

**Cause.** The firewall could not tell the line from a guest's interface.

**Fix.** A line is an interface with a route to public addresses that has a router, or is wider than a /8. Nothing is forwarded from one unless its source is listed. The lines are read again each second, so a new one has that gap.

**Cost.** Whoever means to be a router for their own network must list it.

**Test.** `TestANeighbourIsNotCarriedByTheTUN`.
