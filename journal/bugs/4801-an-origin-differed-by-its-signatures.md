# 4801: A sound origin was refused after a recalled amendment

**Found by** the test for 4003.

**How it showed.** The second operator was told to "trust neither it nor whoever made it".

**Cause.** An amendment that passes outside the ledger has other signatures at each member, and the origin holds them.

**Fix.** Later operators use the origin's own, once those verify. The recipe has them too.

**Cost.** None.

**Tests.** `TestARestoreHearsOfAnAmendmentThatOnlyPortalsHave`. See also [4800](../4800-whole-needs-a-proof.md).
