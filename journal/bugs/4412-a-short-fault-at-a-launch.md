# 4412: A short fault at a launch cost a voucher

**Found by** a model that checked what the limits admit, on real processes.

**How it showed.** Three people's provider blocked a relay, and they left. A fourth launched with their own path down for 2 or 3 s, and paid after 1.0 to 1.7 s, in 5 launches of 8. Three Sybils could turn that on for a whole home.

**Cause.** [2501](../2501-late-arrivals.md) spared such people the 5 s that a fault gets to pass. It traded vouchers for time, though the lifeline already carried those seconds.

**Fix.** The exception is deleted, with all that fed it: `deserted` in a member's answer, the ledger's query, and the model's short faults. Its byte stays on the wire as a zero, so clients of revision 4 go on working, and lose the exception too.

**Cost.** Someone who opens the app after others have left a blocked relay has a new one after about 6.7 s, and not 2.4, by 2501's figures. Their traffic is on the lifeline as soon as before.

**Tests.** `TestEveryoneGivesAFaultItsTimeToPass` replaces the test that asked for the exception. No message can now carry the word, so the case itself was rerun on real processes. `TestHardlyAnyoneIsSentToTwoBlockedRelays` now gives late arrivals two full rounds.
