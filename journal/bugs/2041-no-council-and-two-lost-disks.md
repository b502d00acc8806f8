# 2041: No council, and two lost disks

**Found by** the audit's schedule `TestAuditFetchingAgain/portals-then-relays`, which passed at ec0de8b0. With the council down, portals lost their disks, and then relays did. Every clock was right, but nobody was served until the council returned.

**Cause.** This is the cost of the fix of [54](54-a-lost-horizon.md). A relay with no horizon takes only the council's time, and a portal with no disk has only a guess.

**Open** if the relay cannot register; otherwise [a skew](../5641-a-skew-for-each-run.md) mends it. To that relay, two right clocks look like two that are equally slow, with which it would answer a recorded flight and so confirm itself to a censor. That is worse than a wait, so the fix stays.

Nodes that ran on still have the council's time. A portal could take it from a quorum of them, but a relay's safety would then rest on nodes, which anyone may run.

**Test.** `TestARelayServesAfterItAndItsPortalLoseTheirDisks`, which is marked. It also fails without the guard for 54, so it does not isolate that cause. The audit's schedule is unchanged, and fails.
