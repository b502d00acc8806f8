# 2001: root could not restore from its own copy

**Found by** an independent model's test of the operator's tools, on the package under systemd. No release has it.

**How it showed.** `restore`, run as root as the guide says, failed with "permission denied" on a backup or origin that only root could read.

**Cause.** The fix of 1831 read the backup's revocations after the command had become the member's user.

**Fix.** All of the backup is read first. The other commands that sign read their arguments first already.

**Cost.** None.

**Test.** `TestRootRestoresFromFilesOfItsOwn`.
