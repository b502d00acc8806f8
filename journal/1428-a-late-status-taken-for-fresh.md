# 1428: a late status taken for fresh

**Found** by an independent model's reading of the journal and the guides. A replaced relay can register beside its successor if a status and the next round trip are both slow.

**Cause.** The allowance is that round trip, however long.

**Open.** No fix was tried. A status would need to answer a question of the relay's. The test shows only that the status is taken.

**Test.** `TestALateStatusIsStaleThoughTheNextRoundTripIsSlow`, which is marked.
