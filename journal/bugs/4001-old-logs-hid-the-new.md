# 4001: An earlier network's logs hid the new one's blocks

**Found by** a model that tested the core.

**How it showed.** "No log has block 24", though every witness had it.

**Cause.** Files' names only rise, so the new network's parcels went into the old one's last file. A restore looked only where the name said.

**Fix.** A witness lists its files. If the likeliest lacks a block, the restore reads those beside it, and goes on while they do not begin with the block that names them. Reading also passes over damage inside a file. Naming files by network was rejected: logs that are written already would have stayed hidden.

**Cost.** Before it gives up a block, a restore reads about two more files of each log that may have it. A source that wastes five minutes is dropped, and named.

**Tests.** `TestARestoreIsWholeJustWhenItCanBe`, `TestASearchGoesOnPastFilesThatAreNotInPlace`, `TestDamageHidesNoLaterParcelAndNoneIsWrittenOver`. See also [4800](../4800-whole-needs-a-proof.md).
