# 632: A hostile operator's assurance hides a successor

**How it showed.** A to D saved a successor. A lost its disk, and B, C and D went down. The replaced relay sent the other four an assurance that its own operator's portal had signed falsely.
For two minutes all 116 lookups were complete without the successor (B1, U2).

**Cause.** Since [bug 102](602-a-replaced-relays-assurance.md) a replica takes one portal's word that the council has borne a claim out.

**Test.** `TestBugAHostileOperatorHidesASuccessor`.

**What remains.** It is open, and no fix has been tried. A threshold of members could sign the claim themselves, at the cost of a new request to the council for each assurance.
