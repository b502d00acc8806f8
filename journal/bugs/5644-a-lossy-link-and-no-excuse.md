# 5644: A relay in reserve was given up for a lossy link

**Found by** the gate, in `TestPoorLinksLoseNoRelay`. On the fake clock one case in ten failed, before this round's changes to portals (2 of 18) and after (25 of 240).

**Cause.** On a link that has become slow, handshakes seem to meet a queue, which counts as a shortage. In a shortage a dial that a later one overtakes ends the run, so that no client's failure counts (5120). A relay in service is excused for that. One in reserve is not, so it was given up as unsteady.

**Fix.** Such a dial ends only the facts' run of a relay that has no home. The rule protects people, and it has none.

**Test.** `TestALinkThatBecomesSlowAndLossyLosesNoRelay`, in the simulation, which fails every time without it. The gate's test then passed 54 cases of 54.
