# 1541: a drain to a small sibling

**Found** by an independent model's test of the operator's tools. A drain sent a relay to a sibling with room for 3 of its 8 people, who paid after 5 minutes.

**Cause.** A sibling has room until it has refused someone, and a draining portal takes no relay back.

**Open.** No fix was tried.

**Test.** `TestADrainSendsNoRelayToASiblingThatIsTooSmall`, which is marked.
