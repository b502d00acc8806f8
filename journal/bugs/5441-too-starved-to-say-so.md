# 5441: Relays that were too starved to say so lost their patience

**Found** in the verdicts that portals logged in a run of the whole country. Relays that had said that they were starved were replaced after 4 to 32 s of silence, and not 45.

**Cause.** The word had to be under 5 s older than the present silence. A relay in a deep shortage answers a dial now and then, and gets no word out, so its next silence began too late. Absence of the word was taken for recovery.

**Fix.** Recovery needs a sign: a prompt answer, outside any trial, 4 s after the last word. Without one the word covers, to its end, any trial that begins within a minute.

**What failed.** A longer memory alone. It delayed the verdict on a relay that had been seen to recover, which `TestNeitherAProxyNorAnOldShortageDelaysAVerdict` forbids.

**Cost.** A relay that nobody asks about, and that dies in silence within a minute of a shortage, is replaced after 45 s. One that is silent for all of 45 s is replaced as before, as some in that run were: the minute allows no more.

**Test.** Two more cases of `TestARelayThatIsKnownToBeStarvedIsKept`. The country has not been run again.

## 5443: an older relay's word was not answered

**Found by** a model that ran relays of 259a0610 under new portals. Someone who waited for room paid after 65 s, and not 5 minutes.

**Cause.** The fix of [5282](5282-a-starved-relays-word-came-too-late.md) had the portal read how long the shortage had lasted before it answered. Those relays never say, and wait for the answer, so for 15 s they told of no refusal.

**Fix.** It answers first. **Test:** `TestAStarvedRelaysWordIsAnsweredAtOnce`.
