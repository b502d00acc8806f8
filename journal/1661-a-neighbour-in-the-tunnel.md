# 1661: A neighbour in the tunnel

An independent model's test of the client found it. Under `--tun` with forwarding on, a neighbour who uses the machine as a router comes out at the portal.

**Open.** The firewall cannot tell the line from a guest's interface. No fix was tried.

**Test.** `TestANeighbourIsNotCarriedByTheTUN`.
