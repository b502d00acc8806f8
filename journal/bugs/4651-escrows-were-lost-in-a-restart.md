# 4651: Escrows were lost when the council restarted

**Found by** the trial `dead-portal-split`, which broke `recovery` 18 times in each of three runs.

**How it showed.** A portal died, and some of its relays 5 s later, while the council was split. Their people still had no relay after two minutes.

**Cause.** A sibling can search for such a relay only with its escrow ([463](463-a-sibling-searches.md)), which members kept in memory. In the trial all of them restart before the search has ended. Only the dead portal could have given the escrows again.

**Fix.** Each member saves its escrows in one file when they change. A search also goes on when the searcher has been paused.

**Not built.** Keeping them in the ledger, which would add 14 MB to every snapshot and an entry for each. They need no agreement.

**Cost.** By count, 17 MB at a member of a network with 30,000 relays in service, written at most every five minutes.

**Result.** With the escrows saved the trial still had 9 violations, beside another trial on three cores: its searcher was starved, and we take it that it kept beginning its count again ([5640](../5640-who-misses-a-portal.md)). With that mended too, one run of its scenario alone had none, and the last person had a relay about 20 s after the last fault.

**Test.** `TestARelayThatDiesWithItsPortalIsReplacedThoughTheCouncilRestarts`.
