# 1292: old grants unlisted sound relays

**Found** by an independent model's check of a record of requests under faults. With the council down, lookups missed a relay at a portal with older grants, or with an old disk.

**Cause.** The relay saved any portal that had a seat for it. And a copied `informed` file forbids the recall of backups.

**Fix,** of the first. A relay saves a portal only on a final status, and keeps returning to that.

**Open:** the old disk. Recalling backups to a copy would list a replaced relay in one more case, when its notices were lost. That was not tried.

**Test.** `TestARelayReturnsFromAPortalWithOlderGrants`; `TestAPortalWithAnOldDiskGetsGrantsBackFromItsRelays` is marked.
