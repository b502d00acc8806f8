# 4763: dead relays behind NAT used up a home's budget

**Found by** a model that checked a record of real clients. A home's relay lost power, and 8 s later so did the seven others behind NAT. Four of those were seated in turn, and the people paid though three sound relays were in reserve.

**Cause.** A relay behind NAT has 20 s to fail over, and stayed in the reserve meanwhile.

**Fix.** Only one that a home has been shown gets the 20 s. Any other is reported as an open one is. A sound one may then be reported while it fails over, so the council lets it keep its probation if it is back within a minute.

**Not built.** Repaying the budget for a successor that never registered. Each also takes a seat, and those run out at the same death.

**Tests.** `TestADeadRelayBehindNATSoonLeavesTheReserve` and `TestARelayBehindNATThatIsSoonBackKeepsItsPlaceInTheReserve`.
