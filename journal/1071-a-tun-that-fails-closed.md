# 1071: A TUN that fails closed

**Problem.** Programs that heed no proxy went direct, and any page could read the real address through STUN. Only the chosen designs below were built; the others were set aside by reasoning.

## Capture

| design | why not |
|---|---|
| Two routes of /1 | They go with the interface, so a kill opens the machine. A narrower route from DHCP wins over them |
| One rule for all that lacks our mark | A socket bound to an interface passes it. With a strict `rp_filter` the relay's packets and ARP fail the reverse check, unless the local network is exempt and a global setting is changed |
| **Rules for sockets with no address yet, a mark on all other packets, and a firewall** | Chosen. It changes no setting and no route of the machine's |

The firewall drops at postrouting, where the interface is settled, and names only what may leave. So an interface that comes later is covered. It is replaced in one transaction, so a restart has no gap.
Other systems would each need such a firewall, which we cannot test, so there `--tun` refuses.

A stranger who sends UDP to the machine, and is answered from a portal, learns that it runs Hopscotch. We first dropped what conntrack calls replies. The test failed: a socket on every address answers
from the TUN's, which is a new flow. So unasked datagrams are dropped as they arrive.

The client's sockets are marked in `host.Host`, which makes them all. One that was missed would be captured, and not leak. Its own lookups skip a stub on the machine, whose queries wait for the tunnel.

## DNS

Invented addresses would save a round trip, and let the portal choose the family. But programs keep them past a stop or a restart, and they are false answers. A fixed public resolver is a new party to trust.
So the portal answers, from its own name servers. Those know the ingress: by the machine's name, and by reverse lookup. Both are withheld by name. Withholding the portal's addresses instead would let a client find the ingress by what is missing.

## Handshakes

The proxy accepts at once, and resets if the portal fails. Behind a TUN the program has chosen the address, and tries another only if the handshake fails: a site with dead IPv6 would never load.
So the handshake waits for one byte from the portal. An address that worked in the last two minutes is spared that round trip.

## Changes of network

A call stalled 7.2 to 7.9 s when wifi was turned off, since only `mobile` called `NetworkChanged`. `connect` now looks four times a second at where a new socket would leave from, which sends nothing.
Netlink would be sooner, but would need a twin for each system. Ten stalls took 0.11 to 0.23 s, with no added delay. That event already makes the client forget its failures, so they are no evidence to pay.
A network that dies while its routes stay is still found only by silence.

## Bug 175

It stays open for the proxy. A phone that hands over its TUN has no login to flood.
