# 5120: A payment to leave a starved relay that does not say it drops packets

**Open. Found by** a model that reviewed the changes to fault tests.

**How it showed.** At 259a0610 `TestAStarvedRelayCostsNoVoucher` required no payment though the relay said only that it was strained. An edit had it say `Drops` too, which hid that 1 of 250 worlds now pays without that word.

**What is known.** In that world (seed 1) the relay loses the client's packets in bursts. Its portal is briefly unsure, and then vouches for it again. Both trials fail, and the client pays 5.6 s after the first stall. Which change brought that on was not traced.

**Test.** The old form is back, as `TestAStarvedRelayThatDoesNotSayItDropsCostsNoVoucher`. It is marked racy, since the worlds change with the client's timing.
