# 4960: What is left on the user's machine

These were thought through by the model that mended the rest. No fix was built for them.

**[2141](2141-a-client-inside-anothers-tunnel.md), a client in a guest.** It must learn that it is inside a tunnel before its first packet to a relay. The outer client cannot tell it, since that packet is made to look like any other.

| the guest could | why not |
|---|---|
| Call an address that only the tunnel answers | Every client on an ordinary line would then send the same probe to its provider |
| Do so with a hop limit of 1 | On a mobile line or PPPoE the first hop is the provider |
| Look for a mark in an ordinary DNS answer | A censor's resolver could stop every client with it, unless portals signed it afresh |
| Look for a mark in the handshake of TCP | By then the portal has dialled the relay |

**[1779](1779-a-qdisc-in-the-seals-place.md).** Before Linux 6.6 a filter has no place that both a shaper and a reload leave alone. Moving the line into a namespace of the client's would end that, but takes it from the network manager, which then cannot join a wifi.

**2460.** It needs a downgrade to the first release, on Windows. That release leaves nothing by which its revocation could be known.

**4383.** A page cannot see a lookup, so the first page would need a resolver of ours, which the browser does not use. The mail program is stopped on Linux ([4102](4102-the-browser-left-its-cache.md)). The rest needs macOS or Windows to try.

**4385.** The metrics know a monitor only by its address. A secret for each monitor would end that, and change every operator's Prometheus.

**4403.** A reset is believed only at the very next byte, so a phone with packets in flight asks for another, and has been removed by then. Answering would keep its key alive for longer. The shares would need the lifeline to count for each device.
