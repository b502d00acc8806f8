# 4369: A node forgot at a restart that it had dropped records

**Found by** a model that read [2022](2022-a-shard-full-of-ended-leases.md).

**How it showed.** Only in a test: with its time put back and after a restart, it said that a region had no relay.

**Cause.** The time of the sweep was only in memory.

**Fix.** It is saved in the same file as the records that were left, so neither is on the disk without the other.

**Cost.** One small item for a store that has swept. An earlier release takes it for damage, and catches up.

**Test.** `TestEndedLeasesLeaveRoomForANewRelay`.
