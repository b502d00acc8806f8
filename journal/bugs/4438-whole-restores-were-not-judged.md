# 4438: The second client and Varnia excused restores that must be whole

**Found by** a model that read the checks (also 4439).

**How it showed.** Every restore of the second client's was lossy. Varnia excused any loss if one witness was faulty, or the backup was from an earlier era.

**Cause.** The checks had been fitted to the old rule.

**Fix.** The scenario `whole` restores one copy twice, with nothing excused. Varnia excuses nothing for one witness of four or more, or for an earlier era's backup.

**Cost.** None. Varnia's operators still add `--lossy` whenever waiting cannot help, so a needless loss is caught only if it loses an identity or a seat, and not if it only voids spares.

**Tests.** `TestARestoreExcusesNothingForOneWitnessOfFour`, and that scenario. See also [4800](../4800-whole-needs-a-proof.md).
