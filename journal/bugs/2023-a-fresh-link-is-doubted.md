# 2023: A true new link is doubted, and that is not taken back

**Found by** an independent model's test of the clients, on real processes, in 2 runs of 2.

**How it showed.** A client whose fronts were blocked was given a true new link. It printed that the link may be forged, and then connected through its front. With the old front open there was no warning.

**Cause.** The warning must come before an unknown server is shown the client's address, and nothing was printed when it ended. Since [1851](1851-a-rebuilt-gateway-forgets-its-fronts.md) a known gateway's new front was called out of date instead, though its signature does not say whether it is older or newer than those that the client has.

**Fix.** A front that is known only by a listed gateway's signature is no fault until the council has answered and the listed gateways have been asked for their fronts. So the usual new link gets no warning.
A new gateway or an unsigned front cannot be told from a forger's before it is asked, nor a front that is back in use from a dropped one. Those are still warned of first, and `connect` prints a line that takes it back. That log is only in English. The pages and the phone show only present warnings.

**The same kind.** `doctor` asked an unknown server with no warning at all. It now warns first, and takes that back too.

**Not chosen.** The link's date could order the fronts, but nobody signs it. A milder state, "not yet checked", would be all that a forger's victim saw for as long as the censor blocked the rest, and programs that know only the two faults would not show it.

**Cost.** An old front that a rebuilt gateway has forgotten, or that the client never knew, is not called out of date while the council cannot be heard.

**Tests.** `TestAFreshLinkIsNotDoubtedWhileTheOldFrontsAreBlocked`, `TestAWarningAboutALinkIsTakenBackOnlyIfItProvesWrong`, `TestTheDoctorWarnsOfAnUnknownServerBeforeAskingIt`, and on real processes `TestNoWarningStandsAgainstATrueNewLink`.

**Since then,** the signatures and their tests are deleted, with the difference between old and forged: see [1525](1525-a-true-link-called-forged.md).
