# 4154: A release filled a server's disk

**Found by** a model that tested as an operator.

**How it showed.** With 40 MB free, `standalone` copied a release of 27 MB three times. The parts stayed, and the ledger stopped after 15 to 43 newcomers.

**Cause.** `Stock` neither looked for room nor cleaned up.

**Fix.** Every download checks before it starts, and before each part, that it leaves a reserve: 64 MiB at a server and 4 MiB for a user. The second check is for servers that share a disk. After a fault of the disk the new parts go. A server also keeps the parts of only one release beside its own, where each that was named and withheld could leave some.

**Test.** `TestAReleaseThatDoesNotFitLeavesAServersDiskAsItWas`.

**Cost.** A server with little room offers no release, and warns. Off Linux the room is not known, and only the cleaning up is done.
