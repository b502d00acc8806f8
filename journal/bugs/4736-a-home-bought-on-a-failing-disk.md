# 4736: A home that was bought on a failing disk was lost in a crash

**Found by** a model that tested the client's promises, on real processes.

**How it showed.** Someone with no spare was blocked while their disk was read-only. They solved a puzzle and moved. After a crash they dialled the old relay, and paid again.

**Cause.** The voucher's seed was random, and only in memory.

| option | verdict |
|---|---|
| Move only once the seed is saved | The person would have no relay until their disk was mended |
| Derive every seed from the identity before | One copy of a wallet would lead to all of its owner's later homes |
| **Derive it only while saving fails** | Taken |

**Fix.** While saving fails, the next voucher's seed follows from the present identity and the rung, and no second spare is earned. When members say that the identity has been left, the client also checks in with those four seeds, and with that of a puzzle that it had saved. Each home that it finds leads to the next.

**Left.** A newcomer has no identity to derive from, so a crash costs them the puzzle, as the warning says. After the crash the old relay is dialled until the council has answered.

**Test.** `TestAHomeThatWasBoughtOnAFailingDiskOutlastsACrash`.
