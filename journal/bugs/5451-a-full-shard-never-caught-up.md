# 5451: a full shard never caught up

**Found by** a model that tested the core, on real nodes. It filled a shard with 4,300 relays, stopped the council, and restarted the nodes in turn. A relay that had been saved before was not found in 70 s.

**Cause.** Each node had taken other relays into its last places. So every exchange brought a record for which there was no room, which counted as a failure, and no peer was ever heard.

**Fix.** A peer sends first what replaces the asker's records, and new relays last. A node whose disk is intact may stop at the first of those that it has no room for: it has all that it ever acknowledged. While it has no room it still calls no region empty.

**Cost.** In a full shard, an old copy of a disk that passes for intact is no longer mended by its peers. It then counts as the one liar that a lookup allows for. A node whose disk was lost still waits 11 minutes there, since it may have acknowledged what no longer fits.

**Test.** `TestAFullShardCatchesUpAfterARestartUnlessTheDiskWasLost`.
