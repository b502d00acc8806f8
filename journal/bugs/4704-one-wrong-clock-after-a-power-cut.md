# 4704: after every server reboots, one wrong clock stops a council that has a member down

**Found** by a model that tested power cuts. With one member of four down and another's clock two minutes out, no newcomer was served in 90 s. With that clock mended, one was in 2 s. It is what is left of bug 1501.

**Cause.** A first time needs the wall clocks of a majority of the whole roster, which is then all three, or portals that ran on.

**Open.** The tester suggests taking two clocks that agree, if they lie within 15 minutes after the last block. But two of four is a minority, and `TestAMinorityOfWallClocksNeedThePortalsAndThePortalsNeedThem` demands that this very case waits: a liar and one slow clock could choose a time that prolongs leases. Letting a majority of operators confirm those two clocks would be safe, and is not built.

**Test.** `TestOneWrongClockStopsNoCouncilAfterEveryServerHasRebooted`, which is marked.
