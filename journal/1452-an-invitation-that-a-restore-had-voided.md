# 1452: an invitation that a restore had voided

**Found by.** An independent model's reading of the guides and this journal for faults that they admit.

**How it showed.** With the council out of reach, `invite` gave a spare that might be void.

**Cause.** Silence was taken for yes.

**Fix.** It fails, and keeps the spare.

**Cost.** No invitation while the council is out of reach.

**Test.** `TestNoSpareIsGivenWhileTheCouncilCannotConfirmIt`.

**That fix (2b591fe4) was undone, and the bug is open.** `TestASpareFromThisRunIsGivenAtOnce` demands an invitation while the council is silent. It needs a replacement that has been checked independently. Until then the test above is expected to fail.
