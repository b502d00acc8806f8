# 842: Bug 342, a founder's own blocks stop a council of two or three (open)

**How it shows.** The first server of two went back to when it was alone, and served before the other reached it ([817](817-a-snapshot-from-before-growth.md)). Its data was then removed, as `/healthz` advised.
It did not catch up, though the other member had the state (D20). Both said that the council had decided a block that neither has, and nobody was served. With four members the remedy works.

**Found by** a tester of the fix of bug 317, in one run.

**Cause.** With under four members, one signature makes a checkpoint count ([829](829-a-founder-stops-a-grown-council.md)). So those of the blocks that the founder made alone are taken for a history that the council has lost.

**What remains.** No fix was tried. To heed fewer checkpoints could hide a real loss, and this fails safe. The guide and `/healthz` now say that such a council may need a restore, which was not run for this case.

**Test.** `TestBugAFoundersOwnBlocksStopACouncilOfTwo`, expected to fail.
