# 1456: a gateway can mark one client

**Found by.** An independent model's reading of the guides and this journal for faults that they admit.

**How it showed.** A front that a gateway signed for one client is in the link that this client passes on.

**Cause.** Nothing shows a client that others were given the same fronts.

**Fix.** [The council countersigns fronts](../5600-countersigned-fronts.md), which has the cost and what a gateway can still learn.

**Why it was long open.** Fronts would need the council's or other gateways' word, which a client that is shut out cannot get. A connected client could prefer its portal's copy, which the gateway cannot fit to one person. But a hostile portal could then hold its clients to fronts that are blocked, and they would be shut out when their relay went. So that was not built. The false gateway in a link was not run.

**Built, and dropped.** Links that name only the rosters' entries pass the marked test, and fail `TestLinksAndNetworkFilesCarryTheFronts`: once those entries are blocked, no invitation would work. It also does nothing for the client that was marked. The signatures of [1851](1851-a-rebuilt-gateway-forgets-its-fronts.md) do not help, since the gateway makes them.

**Tests.** `TestAFrontThatOneClientAloneWasGivenIsNotPassedOn`, `TestAGatewayCannotMarkAClientWithFrontsOfItsOwn`, `TestAProposedFrontIsDialledOnlyOnceEveryGatewayIsLost`, `TestOnlyTheNewestCouncilsThresholdReplacesAgreedFronts`, `TestTheCouncilCountersignsFrontsWithinAMinuteAndAtItsPace`. `TestLinksAndNetworkFilesCarryTheFronts` now has its fronts countersigned first. What remains has the marked `TestANewcomerDialsNoFrontThatTheCouncilHasNotSigned`.
