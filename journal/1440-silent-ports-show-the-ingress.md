# 1440: silent ports show the ingress

**Found** by an independent model's reading of the journal and the guides. A client can find the ingress by its silent ports, unless the operator's firewall drops all else there.

**Cause.** The exit is silent at the portal's own addresses, whatever a stranger would meet.

**Open.** No fix was tried. The portal cannot see its firewall from outside.

**Test.** `TestTheIngressRefusesAsItsNeighboursDo`, which is marked.
