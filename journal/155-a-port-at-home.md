# A port at home

**Problem.** A volunteer behind a home router must forward a port by hand.

**Choice.** `internal/relay/portmap` tries PCP, NAT-PMP and UPnP in that order, and then prefers whichever worked. UPnP's search, descriptions and SOAP are goupnp's. The other two share one small
exchange of our own: we found no small library for PCP, and go-nat-pmp cannot be cancelled. Tailscale's mapper has all three, but would bring much of Tailscale with it: not tried.

A lease is 20 minutes, and is renewed every minute, since a router that restarts forgets it. Only the default gateway is ever called, wherever a search's answer points. The mapping has no
description, since some routers show their list to the internet.

**Tested** against Debian's miniupnpd 2.3.1, with nftables doing real NAT between three network namespaces. For each method, over TCP and UDP: the port is shut, then open from outside; it opens again after the
router restarts; a new external address is reported; and it is shut on leaving. When a neighbour has the port, each method gets another.

**Not tested:** any real router, routers that allow only permanent leases, a second NAT (only its addresses are), and systems other than Linux. IPv6 firewalls are not opened.

**Later.** `e2e/volunteer_linux_test.go` puts a real relay behind the same NAT, with UPnP for `tcp` and PCP for `udp`, and a client fetches a page through it.

**Later still.** NAT-PMP is now a library, and PCP is gone: see [228](228-nat-pmp-from-a-library.md).
