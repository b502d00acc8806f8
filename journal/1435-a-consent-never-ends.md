# 1435: a consent never ends

**Found** by an independent model's reading of the journal and the guides. A stolen portal can claim any relay that once attached to it, and delay a sibling's verdict by 4 minutes.

**Cause.** A consent names no time.

**Open.** No fix was tried. Dating it changes what the council verifies. Invented tags were not tested.

**Test.** `TestAnOldConsentHoldsUpNoVerdict`, which is marked.
