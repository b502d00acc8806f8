# 1456: a gateway can mark one client

**Found by.** An independent model's reading of the guides and this journal for faults that they admit.

**How it showed.** A front that a gateway signed for one client is in the link that this client passes on.

**Cause.** Nothing shows a client that others were given the same fronts.

**Open.** Fronts would need the council's or other gateways' word, which a client that is shut out cannot get. A connected client could prefer its portal's copy, which the gateway cannot fit to one person. But a hostile portal could then hold its clients to fronts that are blocked, and they would be shut out when their relay went. So that was not built. The false gateway in a link was not run.

**Test.** `TestAFrontThatOneClientAloneWasGivenIsNotPassedOn`, which is expected to fail.
