# 547: A portal that lost some paths had sound relays replaced

**How it showed.** Cut off from 36 of its 40 relays, a portal reported them all gone within two seconds, though they still reached their clients and its sibling. One with three relays reported all of them, and a single remaining relay could vouch for one that had lost the rest.

**The cause.** Controls are drawn from the relays that still answer, so the survivors always vouch for the portal. From one place, lost paths and deaths look the same.

**The fix** (`internal/portal/witness.go`). The detector's verdict stands only once a sibling has failed to reach the relay too. If a sibling reaches it, or none can say, the relay gets 30 s to fail over, which an idle one needs.
A portal that hears under a tenth of its relays, and has no such confirmation, waits an hour and says that it has stalled. Two such portals confirm each other's verdicts, or a true die-off would stall both (`TestMostRelaysOfBothPortalsDie`). A hostile sibling can delay a verdict by those 30 s, or confirm one that the portal has already reached. It can do no more.

Holding every verdict for 30 s would need no new message, but every death would then keep its users waiting for most of their deadline.

**The tests.** The three `TestBug` tests in `internal/portal/bug_partial_partition_test.go`, `TestAPortalWithNoWitnessGivesRelaysTimeToFailOver`, and the trial `overload-portal-loses-paths`.
Varnia's `sever` can now cut one way, and half of the random schedules have such partial cuts.

**The cost.**

- Every death takes 1.5 s and a few round trips longer to report. In `overload-wave` the p99 of those online was 6.0 s, in one run, against 3.6 s in the review of 02eded9. Four tests' limits on that time rose by 1.75 s.
- It takes 30 s longer while all of a portal's siblings are down, do not advertise their enrollers, or are too old to know the new kind of stream. So update an operator's portals together, and remove one that is gone for good.
- A sibling learns the contact of each relay that falls silent, and some of those return. It would also have learnt of any that had failed over.
- If over nine tenths of a lone portal's relays really die, none is replaced for an hour, unless others enrol.

**What remains.** A relay that no portal of its operator can reach is replaced, though the paths may heal: at once if the operator has one portal, and after 30 s if the others are down. It serves nobody meanwhile.
No rule can do better than wait longer, since a run in which it died looks the same to every other party.

**Attacked.** The lone portal's case is `TestBugALonePortalReplacesRelaysAfterAPartialCut`, an expected failure: four relays of eight are reported after 1.4 s. A lone portal still meets the old limits in `TestDemandedProbe` and `TestDieOffIsReportedPromptly`.
Deaths with the sibling down showed [bug 122](622-a-death-that-no-sibling-confirms.md), and a random schedule's one-way cuts showed [bug 123](623-a-one-way-cut.md).
