# 1851: A rebuilt gateway forgets the fronts that it had dropped

**Found by** an independent model's test of the operator's tools, on real processes.

**How it showed.** The only gateway changed its fronts twice, and was rebuilt as the guide says. A true link with the middle fronts was then said to be possibly forged. With two gateways it was not.

**Cause.** Dropped fronts are listed only in the gateway's latest signed record. `join` fetches that from the gateways, and none is up. The next record lists none, and replaces the portals' copies.

**Still open.** No fix was built. As with [1525](1525-a-true-link-called-forged.md), forgery is inferred from what nobody remembers, and a signature in the link would settle both for links made from then on.

**Test.** `TestALinkFromBeforeAGatewayWasRebuiltIsNotCalledForged`, marked.
