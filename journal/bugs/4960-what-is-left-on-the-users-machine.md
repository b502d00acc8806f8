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

**4385** has since been [fixed](4378-four-holes-on-the-users-machine.md).

**4403.** The shares would need the lifeline to count for each device.

Its first part has since been fixed. A reset is believed only at the very next byte, so a phone that had missed a packet asked for another, and had been removed by then. With real WireGuard, 9 of 10 downloads were not told. The stack now goes on answering with resets for 250 ms, and carries nothing meanwhile. That is what a removal or a stop now costs, if the device has connections. The test is `TestEveryDownloadOfARemovedPhoneIsReset`.
