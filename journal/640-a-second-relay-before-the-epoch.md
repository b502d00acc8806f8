# 640: A lookup in an epoch that has not begun misses a second relay

**How it showed.** A home had two relays with saved leases, and only one had written to the next epoch. A client whose span reached into that epoch got a complete lookup with one relay.

**Cause.** The fix of [bug 124](624-none-for-an-epoch-to-come.md) holds back only an empty answer.

**Test.** `TestBugAnEpochThatHasNotBegunHidesASecondRelay`.

**What remains.** It is open, and no fix has been tried. It hides at most a lease's last 30 s. Holding back every answer until the epoch has begun would refuse all lookups in those moments; asking both epochs would not.
