# 624: A lookup said "none" for an epoch that had not begun

**How it showed.** The outside check's `TestAuditLastMoments` has epochs of 6 s. Four lookups in an epoch's last second said that no relay was registered, while all seven replicas showed a saved lease.

**Cause.** The client's span reached into the next epoch, so it asked only that epoch's replicas, which answer a slack early. The relay had not yet written to them, and their "none" counted as complete.
With the shipped lease this hides at most a lease's last 30 s, and only of a relay that has not written ahead.

**Test.** `TestBugAnEpochThatHasNotBegunSaysNone`.

**What remains.** It is open. A "none" should count only once the whole span is in its epoch. Until then the client could ask in the epoch before, or refuse.
