# 794: A relay stays with a portal that reaches most nodes, but not its shard (open)

**How it shows.** In a network of several shards, a portal reaches most nodes, but none of one region's replicas. That region's relay is not registered until the path is mended, or an epoch gives it other replicas (D14).
It says `unlisted`, and members' copies still serve those who complain. One replica within reach is enough for lookups, since it passes the record on.

**Found by** the fixer of [bug 285](785-relays-stay-with-a-cut-off-portal.md), by reading.

**Cause.** A portal judges the nodes as a whole, and a sibling's room says nothing of one shard.

**Left to try.** A portal could ask its siblings whether they reach a named shard, which needs a new message. A relay that moved without knowing would go back and forth while its shard is down, and break its users' connections each time.

**Test.** `TestBugARelayStaysWithAPortalThatIsCutOffFromItsShard`.
