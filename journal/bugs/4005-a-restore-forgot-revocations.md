# 4005 and 4004: a whole restore forgot revocations and armings

**Found** by a model that tested the restore. After "Nothing is lost", a snapshot of a private relay brought a revoked link back (4005), and tickets were refused for armings that were gone (4004).

**Cause.** Revocations were only in members' files, so a restore had the backup's. A ticket did not wait for the witnesses.

| option for 4005 | verdict |
|---|---|
| The relay tells them again after a restore | Taken, since nothing else helps after a loss. By itself it misses a relay that is off meanwhile |
| Keep them only in the ledger, and delete the files | It deletes the members' comparing. But operators could no longer clear a full list (bug 430), so 16,384 puzzles would end revocations for good. And the files of earlier releases would need a vote to enter |
| Put the portal's signed request in a block | One hostile member could then pass the limit for each relay, which honest members keep |
| **Members report them, and the state keeps the latest that over a third have reported** | Taken. Members add those to their files, and so to the next backup, before they answer in a new era |

A member answers only once the witnesses have its report. A ticket waits for them likewise.

**Left.** Someone who brings 32,768 revocations, for 137 puzzles, between a backup and the loss of every member's disk pushes an honest one out. It is then lost only if its relay is off until its own disk goes back.

**Cost.** Up to 1 MB of state for each operator, and an entry from each member for each revocation. A ticket comes one save later, in calm; no spare is armed while too few witnesses can save.

**Tests.** `TestARestoreForgetsNoRevocation`, `TestOneMemberCannotFillTheLatestRevocations`, `TestNoTicketIsGivenUntilTheWitnessesHaveItsArming`.
