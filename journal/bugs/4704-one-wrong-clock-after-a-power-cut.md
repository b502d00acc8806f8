# 4704: after every server reboots, one wrong clock stops a council that has a member down

**Found** by a model that tested power cuts. With one member of four down and another's clock two minutes out, no newcomer was served in 90 s. With that clock mended, one was in 2 s. It is what is left of bug 1501.

**Cause.** A first time needs the wall clocks of a majority of the whole roster, which is then all three, or portals that ran on.

**Not chosen.** The tester suggested taking two clocks that agree, if they lie within 15 minutes after the last block. But a liar and one slow clock could then choose a time that prolongs leases.

**Fix.** If a majority are heard and no portal has a time, one of their clocks is right. So if all are within 15 minutes, the member waits 30 s for more, and takes the *latest*: a time that is ahead prolongs nothing.
Otherwise it waits 15 minutes, and takes the time of half of the council, if those outnumber the rest that it hears and are past every lease of the last block. A first form only waited. A test with two clocks 16 minutes slow showed that waiting alone proves nothing. It also had [bug 5522](5522-one-fast-clock-set-the-time.md).

**Cost.** One liar can put the time up to 15 minutes ahead at such a start, which is given back at 1%. Two of four whose clocks are wrong alike are followed, if a third is down for 15 minutes.

**Tests.** `TestOneWrongClockStopsNoCouncilAfterEveryServerHasRebooted`, which was marked, and `TestALiarAndASlowClockProlongNoLeaseFromBeforeAReboot`. `TestAMinorityOfWallClocksNeedThePortalsAndThePortalsNeedThem` is unchanged, but its case of a clock that is an hour fast now holds for only 15 minutes, of which it runs one.
