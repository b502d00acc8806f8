# 4157: After a whole restore, clients of revision 3 deleted their spares

**Found by** a model that tested the operator's tools.

**How it showed.** Such a client took its vouchers for void, solved a puzzle, and dropped them.

**Cause.** It follows the new era, but not the part of the roster that keeps vouchers good.

**Fix.** A whole restore's roster asks for revision 4 at least, so that client is told to update, and solves nothing.

**Cost.** Such clients must update at the restore, and not at the amendment.

**Tests.** `TestAWholeRestoreGivesNoVoucherToClientsThatWouldDeleteTheirs`. See also [4800](../4800-whole-needs-a-proof.md).
