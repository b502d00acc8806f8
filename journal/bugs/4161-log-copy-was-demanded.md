# 4161: With `log-copy` out of reach, a restore demanded `--lossy`

**Found by** a model that tested the operator's tools.

**How it showed.** Both witnesses had every block, and the only way on voided every voucher.

**Cause.** The copy was asked for before the witnesses were counted.

**Fix.** Either is a proof by itself.

**Cost.** None.

**Tests.** `TestARestoreNeedsNoLogCopyIfTheWitnessesAreEnough`. See also [4800](../4800-whole-needs-a-proof.md).
