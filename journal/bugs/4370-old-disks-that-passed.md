# 4370: Three kinds of old disk passed for current

**Found by** a model that read the end of [1426](1426-backups-of-hard-links.md).

**Cause and fix.**

- *A crash between replacing a stamp and spoiling its hard link.* The old file now has a second name until it is spoilt, and the next write finishes the job. The write that crashed was never confirmed, so until then the backup is current. Only on Unix.
- *A disk that numbers no files.* Its stamps were believed. A node's and a witness's no longer are. A member's still is, since it would otherwise wait for its operator at every start; it asks its witnesses all the same. Linux has no such disk.
- *An overlay's lower layer* is bit for bit the disk as it was, with nothing that the server could have written to. That is a snapshot (limits 90 and 146), and is not fixed.

**Cost.** One failed `open` for each stamped write.

**Test.** `TestACrashLeavesNoBackupOfHardLinksUnspoilt`. The second has none, and was only compiled.
