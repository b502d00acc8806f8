# 4371: one person who left made a sound relay say `blocked`

**Found by** a model that tried the journal's admitted faults. In a home of three with two offline, the third's own line failed. The relay then failed its health check, and asked for a new address.

**Cause.** One payer could be a quarter of a home. The ledger also asked whether the home was retired before it took the leaver out, so a relay could miss the very move that retired it.

**Fix.** It takes three payers, or two if nobody is left, and is asked after the move.

**Cost.** A blocked relay that had one user is never told.

**Tests.** `TestARelayIsToldOnlyOnceSeveralHaveLeftIt`. Two tests of whole networks had demanded the old answer, and now demand this one.
