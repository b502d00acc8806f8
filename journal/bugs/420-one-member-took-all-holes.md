# 420: one member took all of a relay's holes

**Found** by reading the code: see [1141](../1141-whose-holes.md). One identity that made over 100 calls a second kept its neighbours from a relay behind NAT, and they paid after 5 minutes.

**Cause.** Calls were anonymous, so the relay could not share its holes among callers.

**Fix and cost.** A call that is refused comes again with the caller's pass, and passes take turns: see [5560](../5560-counting-calls-by-a-pass.md).

**Tests.** `TestOneMemberCannotUseUpItsHomesHoles`, whose neighbour now has a pass, and `TestAMembersFloodOfCallsKeepsNoNeighbourFromTheirRelay`.
