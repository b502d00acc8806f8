# 547: A portal that lost some paths had sound relays replaced

**How it showed.** Cut off from 36 of its 40 relays, a portal reported them all gone within two seconds, though they still reached their clients and its sibling. One with three relays reported all of them, and a single remaining relay could vouch for one that had lost the rest.

**Found by** the review of overload, at 02eded9.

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

**Attacked.** A lone portal still meets the old limits in `TestDemandedProbe` and `TestDieOffIsReportedPromptly`, if the dead relays' machines refuse it.
Those tests once had silent relays, which look just like a cut that heals. They keep that case too, with 22 s more.
Deaths with the sibling down showed [bug 122](622-a-death-that-no-sibling-confirms.md), and a random schedule's one-way cuts showed [bug 123](623-a-one-way-cut.md).

**A portal with no sibling** reported four relays of eight 1.4 s after a partial cut (`TestBugALonePortalReplacesRelaysAfterAPartialCut`). It now holds its verdict for 20 s, in case the path heals.
It does not wait if the relay's machine refuses its connections, since the path then works. So a relay that has crashed is replaced as soon as before, and one whose machine is silent after 21 s in place of 1 s
(`TestALonePortalReportsADeathInTime`). A firewall can refuse too, so a refusal counts neither where the relay could fail over nor for nearly all of many relays (`TestAFirewallsRefusalsReplaceNoRelay`).

**What remains.** A relay that no portal of its operator can reach for longer than that is replaced, though the paths may heal. It serves nobody meanwhile. So is one at once, if its only portal's firewall refuses for it.
In one run the relay's machine is switched off, and an honest client complains. In the other its path to the portal is cut for a minute, and the same complaint comes from a client that is hostile, or cut off from it too.
The portal and the council see the same. The first run needs a successor before the client pays at 40 s, and the second forbids one. Making that client wait would keep a dead relay's users offline for as long as any cut may last.
`TestBugALonePortalReplacesRelaysAfterALongCut` is an expected failure.

**Attacked again.** The tests fail with no hold, with one of 30 s, and if every refusal is believed. `overload-portal-loses-paths` passes.
