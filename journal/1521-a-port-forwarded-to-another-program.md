# 1521: A port is forwarded to another program

**Found by** an independent model's test of port mapping, on unchanged programs at ec0de8b0.

**How it showed.** A machine behind miniupnpd has 192.168.1.2 and 192.168.1.3. A private web site listens at the first, on port 8443. The relay is started with `--listen 192.168.1.3:8443`. It logs that the router forwards a port to it, but the router's rule leads to 192.168.1.2, and a machine outside reads the private site.

**Runs.** 2 of 2 by PCP, and 2 of 2 by UPnP. Before the relay starts, and with `--map-port=false`, the site is closed.

**Cause.** `portmap.Keep` is given only the port. It asks for the source address of the default route, whatever address the relay listens on. Holding the port at one address does not show that it is free at another.

**Likely fix, untried.** Give `Keep` the address listened on. Ask from it and for it, and ask nothing if it is not on the router's network.

**Test.** `TestARelayHasNoPortForwardedToAnAddressAtWhichItDoesNotListen`, in `e2e`.
