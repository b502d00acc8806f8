# 1661: A neighbour in the tunnel

An independent model's test of the client found it. Under `--tun` with forwarding on, a neighbour who uses the machine as a router comes out at the portal.

**Cause.** The firewall could not tell the line from a guest's interface.

**Fix.** A line is an interface with a route to public addresses that is a /8 or wider. At first any route with a router counted, and multicast too: an independent model's test of the fix showed that this cut off guests with networks of their own. Nothing is forwarded from one unless its source is listed. The lines are read again each second, so a new one has that gap.

**Cost.** Whoever means to be a router for their own network must list it.

**Test.** `TestANeighbourIsNotCarriedByTheTUN`.
