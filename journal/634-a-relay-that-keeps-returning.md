# 634: A relay that keeps returning keeps its home from retiring

**How it showed.** A home's relay went and returned every 100 s. Of its 34 people 17 paid to leave, without a complaint. None of those moves counted, and the home did not retire (D55).

**Cause.** Since [bug 45](545-late-moves.md) such a move does not count within two minutes of a relay's going or returning, however often that happens.

**Test.** `TestBugARelayThatKeepsReturningIsNeverRetired`.

**What remains.** It is open, and no fix has been tried. Complaints still count, and the budget of refills bounds the successors that a censor learns.
Counting these moves would bring back bug 45 for an honest relay on a poor line, unless the move named the relay that was tried.
