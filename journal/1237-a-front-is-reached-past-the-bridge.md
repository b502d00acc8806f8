# 1237: a front is reached past the bridge

**Found** by an independent model's test of the tunnel. With `tor-bridge`, any user reaches the CDN of a gateway's front straight from the egress.

**Cause.** Streams to gateways are exempt, and a front's name is its CDN's.

**Open.** No fix was tried. The portal would have to make those requests itself. Dropping the exemption would cut clients off from fronted gateways in the tunnel.

**Test.** `TestWithABridgeNoStreamGoesStraightToAFront`, which is marked.
