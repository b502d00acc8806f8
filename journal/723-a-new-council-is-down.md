# 723: Relays lose their seats if the council is down just after it has changed

**How it showed.** A council of four grew to seven, and the three newcomers were killed before they had caught up. From the next epoch no relay registered, though the portals held twelve more epochs of grants.

**Found by** a tester of the core, on real processes.

**Cause.** A portal counted endorsements against the newest threshold, and dropped those of leavers at once. Replicas and clients accept an earlier council's for the epochs that it could have issued.

**Fix.** While it hears no threshold of the present council, a portal goes by the replicas' rule. It keeps leavers' endorsements until it has heard one, and then drops them, since nobody can take them back.

**Tests.** `TestBugGrantsEndWhenANewCouncilIsDown`, and `TestLeaversKeepNoGrantAlive`.

**Cost.** A portal that is cut off during a change can hand out a grant that only an earlier council endorsed. Replicas accepted those already.

**What remains.** If the two councils have over 16 members between them, leavers are dropped at once, as before.
