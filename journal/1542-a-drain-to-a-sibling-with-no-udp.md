# 1542: a drain to a sibling with no UDP

**Found** by an independent model's test of the operator's tools. A sound relay behind NAT was replaced after a drain to a sibling whose ingress gets no UDP.

**Cause.** By reading: the sibling hears no beacon and sends the relay away, but a draining portal takes no relay back.

**Open.** No fix was tried.

**Test.** `TestADrainToASiblingThatGetsNoUDPReplacesNoRelay`, which is marked.
