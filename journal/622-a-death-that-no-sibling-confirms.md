# 622: A death that no sibling confirms is reported too late

**Open.** It came with the fix of [bug 47](547-a-second-look.md).

**How it showed.** A dead relay's users pay to leave after 40 s. In simulation, with a client complaining, a death was reported after:

| | round trip 0.04 s | 0.34 s | 0.84 s |
|---|---|---|---|
| the sibling is up | 4 s | 7 s | 12 s |
| it is down | 33 s | 35 s | 40 s |
| it is down, and the portal has no other relay | an hour | an hour | an hour |

The last row is the rule's figure; those runs ended after 100 s. It also holds for an operator with one portal. Another operator's reserve could have given a successor.

**The cause.** With no second look, a portal cannot tell a death from a lost path, and one that hears no relay cannot tell it from being cut off. The runs look the same, and one needs a successor while the other forbids it.

**What was weighed.** Counting the 30 s from the first silence would save 2 to 9 s, but an idle relay on a slow link needs those to fail over. A shorter hold for a portal with few relays brings back the case of `TestBugPortalCutOffFromAllRelaysReportsTheLastThree` for longer cuts.
Another operator's portal could look, but it would learn the relay's address.

**The test.** `TestBugADeathThatNoSiblingConfirmsIsReportedTooLate`, an expected failure.
