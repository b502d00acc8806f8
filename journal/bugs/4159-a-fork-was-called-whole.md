# 4159: A fork was called whole

**Found by** a model that tested the operator's tools.

**How it showed.** A gateway showed the very checkpoint that had stopped the council, and the restore said "Nothing is lost".

**Cause.** Only heights were compared.

**Fix.** Each checkpoint is set against the chain's own hash at its height, also below the backup's snapshot as far as its database goes. The checkpoint for which the member stopped is heard too. `--vouch` does not overrule a fork that a quorum signed.

**Cost.** A fork below the oldest block in the backup cannot be seen, by the restore or by the member (limit 90).

**Tests.** `TestAForkIsNeverCalledWhole`. See also [4800](../4800-whole-needs-a-proof.md).
