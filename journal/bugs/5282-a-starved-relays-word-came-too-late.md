# 5282: a starved relay's word came too late

**Found** by `TestStarvationCostsNoVoucherAndNoRelay`, which failed in two of four runs. A relay was stopped for 100 ms in every 105, for 5 s, and then for 12 s. Its portal replaced it, with no word of starvation in the evidence.

**Cause.** Two waits came one after the other. The meter counts about 37% of such a shortage, so the relay needed about 3 s to lose a fifth of its last 5. Its portal then wanted 2 s of such words, since [one stall is no starvation](4359-starved-relays-were-replaced.md).
A first guess blamed the busy cores of the test's machine.

**Fix.** The word says in how many seconds in a row the relay has lost time. One word of three seconds is enough.

To say it sooner would have been simpler. But each word also begins the 5 s of the relay's blocked people again, and a wave brings short stalls.

**Cost.** Four bytes in the word. A relay that dies just after its first such word is replaced after 45 s, and not 5.

**Tests.** `TestARelayThatIsKnownToBeStarvedIsKept`, `TestARelayTellsOfItsStallsAndNotOfDropsAlone`, and the one that found it, which then passed once on each of its three carriers.
