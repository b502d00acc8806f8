# 4151: A loss was signed unasked

**Found by** two models that followed the guide (also 4301).

**How it showed.** A backup had turned the link into a folder. The restore blamed the witnesses, and declared a loss, though the log was whole on the other disk.

**Cause.** The command stopped only for two reasons that it knew, and signed a loss for all others.

**Fix.** No origin without a proof is signed without `--lossy`, by any operator. The refusal lists each source that fails, and the folder that the backup had noted. A folder in place of the link counts as a copy like any other.

**Cost.** A lone server without `log-copy` needs the command twice. Scripts that expected a loss need the flag.

**Tests.** `TestALogCopyThatCameBackWithTheBackupProvesNothing`; `restoreAll` expects the refusal before every loss. See also [4800](../4800-whole-needs-a-proof.md).
