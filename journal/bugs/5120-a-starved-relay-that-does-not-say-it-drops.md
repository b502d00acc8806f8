# 5120: A payment to leave a starved relay that does not say it drops packets

**Found by** a model that reviewed the changes to fault tests.

**How it showed.** At 259a0610 `TestAStarvedRelayCostsNoVoucher` required no payment though the relay said only that it was strained. An edit had it say `Drops` too, which hid that 1 of 250 worlds now pays without that word.

**Cause.** A lost dial ends the run of a strained relay, since its clients' dials may be lost too. But the portal called a dial lost only at its timeout, and a client decides sooner. In seed 1 the relay was away for 1.5 s and then 1.8 s. Handshakes passed in the moments between, so the run went on, and the client paid 5.6 s after its first dial.

**Fix.** A dial counts as lost as soon as a later one has overtaken it. Which earlier change had brought the case on was not traced.

**Result.** None of 3,000 worlds pays. Four of the first 440 did.

**Cost.** At a relay that is full or starved, a dial that is merely overtaken begins its people's 5 s again. Other relays are not affected.

**Test.** `TestAStarvedRelayThatDoesNotSayItDropsCostsNoVoucher` is as it was at 259a0610, and has lost its mark.
