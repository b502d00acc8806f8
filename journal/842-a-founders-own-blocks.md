# 842: Bug 342, a founder's own blocks stopped a council of two or three

**How it showed.** The first server of two went back to when it was alone, and served before the other reached it ([817](817-a-snapshot-from-before-growth.md)). Its data was then removed, as `/healthz` advised.
It did not catch up, though the other member had the state (D20). Both said that the council had decided a block that neither has, and nobody was served. With four members the remedy worked.

**Found by** a tester of the fix of bug 317, in one run. The second cause showed when the first fix was run on real processes, in four runs of five.

**Cause.** There were two.

- With under four members, one signature makes a checkpoint count ([829](829-a-founder-stops-a-grown-council.md)). So those of the blocks that the founder made alone were taken for a history that the council had lost.
- The founder kept its links while it was stopped, and CometBFT sent the other member its vote for one of those blocks. Once its data was removed it learnt that vote back, and was locked on a block that nobody had. Only a quorum without it could have released it.

**Fix.** A member that knows of a larger council keeps a checkpoint with a single vote apart, where it cannot hide a true one. That counts only if it is for the member's next block, and one member decides that block. And a member that is outgrown has no links, so it catches up only by fetching.

**Tests.** `TestBugAFoundersOwnBlocksStopASmallCouncil` has councils of two and three. `TestBugAFoundersOwnCheckpointsCountInACouncilOfTwo` and `TestBugAFoundersOwnVoteBindsItInACouncilOfTwo` each show one cause. `TestAFounderDoesNotDecideItsLastBlockTwice` has the exception.
On real processes, a council of two then recovered in four runs of four.

**Cost.** What the founder gave out alone is now dropped without a restore, as in a larger council. If a council shrinks to one, and its members then go back to before that, they learn it from the newer roster or from a checkpoint that they all signed, and no longer from the last member's alone.

**What remains.** Every member must be updated. An older one still stops.
