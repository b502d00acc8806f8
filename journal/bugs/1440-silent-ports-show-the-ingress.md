# 1440: silent ports show the ingress

**Found** by an independent model's reading of the journal and the guides. A client can find the ingress by its silent ports, unless the operator's firewall drops all else there.

**Cause.** The exit is silent at the portal's own addresses, whatever a stranger would meet.

**Open.** A prober compares what a port gives it from outside with what it gives through the exit. Take one portal behind a provider's firewall that drops a port, and one without. Nothing on either machine differs, yet the first must be silent and the second must refuse. So no rule of the exit's is right for both: to refuse, as the marked test asks, would expose every operator who followed the guide. To hide all sites' refusals costs each user 20 s for them, and still leaves ports that are open from outside.

A fix must have such connections made from outside, as by a sibling. That adds a round trip which a client can time, and a lone portal has no sibling. It was not built.

Two more were reasoned later. A sibling could find once whether a closed port refuses from outside, and the exit do the same. But a machine with no firewall nearly always has SSH open, which would still show. To connect to open ports too would expose any that a firewall shuts singly. And the portal's unit could add the firewall's rule itself, as root, but that could lock an operator out.

**Test.** `TestTheIngressRefusesAsItsNeighboursDo`, which is marked.
