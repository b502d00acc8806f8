# 1292: old grants unlisted sound relays

**Found** by an independent model's check of a record of requests under faults. With the council down, lookups missed a relay at a portal with older grants, or with an old disk.

**Cause.** The relay saved any portal that had a seat for it. And a copied `informed` file forbids the recall of backups.

**Fix,** of the first. A relay saves a portal only on a final status, and keeps returning to that.

**Fix,** of the old disk. A backup now bears a date that was durable on the portal's disk before it was sealed. So a later date than the disk's proves that the disk has gone back, and the portal then takes the backup as an empty one would. A disk that has not gone back can never meet such a date, even if its writes fail.

**Reasoned, and not built.** Dating the disk whenever a grant is dropped needs fewer writes. But a full disk can drop a grant and fail to record the date, and would then take the grant back.

**Cost.** At most one small write a second while grants change. A disk from before a relay was seated can now list it though it was replaced, if no replica was told. That is limit 147, whose argument holds here too: the portal, the relay and the replicas see the same as if it had not been replaced. An older portal cannot read the new backups, and replaces them once it hears the council.

**Tests.** `TestARelayReturnsFromAPortalWithOlderGrants`, `TestAPortalWithAnOldDiskGetsGrantsBackFromItsRelays`, `TestARestartedPortalTakesNoBackupThatItHasOutlived`.
