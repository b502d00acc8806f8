# 2102: the TUN was its own guest

**Found by** `TestTheWholeDeviceIsCarriedAndFailsClosed`, which failed in 2 runs of 2 on an idle machine.

**Cause.** The kernel adds a route for the TUN's IPv6 address. At its second reading of the routes, the client took that for a network of guests, and replaced its firewall with one that had a needless rule. A fast run had noted the settings by then, and waited in vain for them to return. An earlier rule already accepts those packets, so the new one let nothing more through.

**Fix.** That route is no segment. The failing test is unchanged.

**Test.** `TestTheTUNsOwnAddressIsNoNetworkOfGuests`.
