# 4880: the rules of revision 5

**Problem.** Several fixes change what a block does, and the ledgers of 259a0610 must replay as they were decided.

**Choice.** One more `seating.Rules`, begun by a mark as in [2240](2240-the-rules-of-revision-4.md). Each set now has its own name, since "the present rules" had been used to mean revision 4's. A new rule goes behind `Follows(seating.Revision5Rules)`.
`TestBlocksOfRevision4AreReplayedAlike` holds four traces from 259a0610, with armed vouchers and waves.

**Older programs keep working.** Nothing that they read has changed, so servers still serve revision 4, and there is no day on which all must update. The one field that was dropped stays on the wire as a zero. A new network admits only revision 5, which is how its council knows to begin under the new rules.
