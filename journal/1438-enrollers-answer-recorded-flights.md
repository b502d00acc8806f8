# 1438: enrollers answer recorded flights

**Found** by an independent model's reading of the journal and the guides. An enroller answers a first flight that was recorded at a sibling, or before it restarted.

**Cause.** Siblings share a secret, and ignore timestamps.

**Open.** No fix was tried. A relay learns the time there, so that needs another handshake. The cases at relays were not tested.

**Test.** `TestASiblingsEnrollerAnswersNoRecordedFlight`, which is marked.
