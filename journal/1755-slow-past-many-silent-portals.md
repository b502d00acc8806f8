# 1755: slow past many silent portals

**Found** by an independent model's test of the second fix for bug 1234, which causes it. With 7 of 8 portals without power, a sound relay's home got a successor at about 260 s in 2 runs of 3. Before that fix, two runs kept the relay, after 53 and 71 s.

**Cause.** While portals are silent, a relay dials one more only each time that the outage triples.

**Open.** The relay cannot tell this from a line that only sends, or from the loss of all 8. Whatever pace finds the last portal before the council gives the relay up shows it to every portal in an outage as long. A bad line is far more common than this, and a successor is within a budget, so the fix was kept. A witness for the line would let it go faster.

**Test.** `TestARelaySoonFindsTheOnlyPortalThatHasPower`, which is marked.
