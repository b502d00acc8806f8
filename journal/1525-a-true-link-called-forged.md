# 1525: A true link is called forged once a gateway is removed

**Found by** an independent model's test of links and fronts, on unchanged programs at ec0de8b0.

**How it showed.** Of two gateways, one signs fronts, and the link that this prints is published. An amendment removes that gateway. A newcomer with the link gets online, and is told that it may be forged, and that a server may have seen their address (`link_fault` is `unsigned`). So a routine change makes the one warning of forgery (D53) a false alarm.

**Runs.** 2 of 2. A link from before the fronts were signed is rightly called `stale`.

**Cause.** `Network.Listed` knows signed fronts only for gateways in the newest roster. By reading, the same follows from an amendment to a gateway's entry, and from dropping more than 16 fronts.

**Likely fix, untried.** Have gateways keep and serve the last `Fronts` of entries in earlier rosters, and judge links by those too.

**Test.** `TestALinkWithARemovedGatewaysFrontIsNotCalledForged`. Its scripted gateway must serve whatever the fix adds.
