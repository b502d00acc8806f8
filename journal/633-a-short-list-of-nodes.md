# 633: Hiding a short list seats unlisted nodes

**How it showed.** Seven listed nodes were hidden from the council. Three that had only just come took three of a directory's seven places, without their probation (D38). With a list of 14 they took none.

**Cause.** Since [bug 13](513-a-list-that-shrinks-slowly.md) listed nodes that are down fill a directory only to half of the list. Any node that is up makes that up to seven.

**Test.** `TestBugHidingAShortListSeatsUnlistedNodes`.

**What remains.** It is open, and no fix has been tried. Three are no majority, but lookups bear only one liar. Filling a directory to seven from the list would close it,
and a small network whose nodes have really died would then wait longer for their replacements.
