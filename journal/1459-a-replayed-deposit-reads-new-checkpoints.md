# 1459: a replayed deposit reads new checkpoints

**Found by.** An independent model's reading of the guides and this journal for faults that they admit.

**How it showed.** A deposit from the day before is answered with the member's newest checkpoint.

**Cause.** The gateway does not check the request's time.

**Fix.** None; it is open. No fix was tried. Checking the time would keep a council with a wrong clock from hearing its witnesses. Sealing the answer to the member would do, but older members could not read it.

**Test.** `TestAReplayedDepositIsShownNoLaterCheckpoint`, which is expected to fail.
