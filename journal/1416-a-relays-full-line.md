# 1416: A relay whose line is full is lost

**Found by.** A model's reading of what the journal and docs admit.

**Shown.** With its connections held to 500 bytes a second, a sound relay was replaced. Nobody paid in that run.

**Still open.** The relay would have to notice its own queue, and say so. No fix was tried.

**Test.** `TestARelayWhoseLineIsFullCostsNoVoucher`, marked.
