# 4002: A `log-copy` that had gone back with the backup was believed

**Found by** three models that tested restores on real processes (also 4150, 4300 and 4351).

**How it showed.** "Nothing is lost", from a folder that had come out of the same `tar` as the server. A used invitation bought a second home. A folder that had been unlinked was believed too.

**Cause.** Any copy with a checkpoint ended the judging. The folder had no stamp.

**Fix.** The copy's checkpoint is its own stamp, as a witness's is. It proves something only if it is the original, near the chain's end, and ahead of the backup. A member that goes on without a folder marks it as soon as it can reach it. A folder of 259a0610 has no stamp, and needs the operator's word: see [5060](5060-holes-in-the-new-restore.md).

**Cost.** On a mount whose files change their identity, as sshfs should (not run), the operator must add `--vouch`. A folder that was unlinked while out of reach, and stayed so until the server was lost, is still believed with a backup from before: no disk that is left knows of it. That run looks like one in which the server was lost as the folder went out of reach, in any design that ever serves again without the folder. So it is part of limit 90.

**Tests.** `TestALogCopyThatCameBackWithTheBackupProvesNothing`, `TestALogCopyThatWasUnlinkedProvesNothing`, `TestALogCopyOfRevision4IsRestoredWhole`. See also [4800](../4800-whole-needs-a-proof.md).
