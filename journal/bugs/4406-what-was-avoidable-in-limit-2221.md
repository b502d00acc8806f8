# 4406: What was avoidable in limit 2221

**Found by** a model that read the limits (also 4353 and 4354).

| part | outcome |
|---|---|
| A backup from before the last restore | Fixed: [4352](4352-a-second-restore-lost-the-later-era.md) |
| Blocks were dropped after 35 days, though there was room | Fixed: that rule is deleted. `TestNothingIsPrunedWhileThereIsRoom`. Sealed blocks now stay longer on a witness's disk |
| A backup that is damaged after its snapshot | Fixed: the logs supply the rest |
| A backup from before revision 4 (4353) | Witnesses then kept no blocks, so every copy is gone. The snapshots that they fetch after the upgrade to revision 5 now close that gap |
| Blocks that are dropped for room | Fixed: they go only for [a later snapshot](../5361-witnesses-trade-blocks-for-a-snapshot.md). `TestABackupThatIsOlderThanTheLogsLosesNothing`, `TestALogCopyThatHasDroppedBlocksLosesNothing`, `TestAFullDiskCostsNoBlock` |
| Witnesses that are replaced in turn | Fixed in the same way. `TestABackupThatIsOlderThanEveryWitnessLosesNothing` |
| A member that joined later cannot open the blocks (4354) | It loses nothing. A backup counts only if over a third of the present members sealed it, and a restore needs over two thirds, so one of its operators sat then, and makes the origin: `TestARestoreAcrossAChangeOfMembersLosesNothing`. Witnesses now also fetch a snapshot from each new member, which that member can open. Sealing old keys to it would let it read all history, and was not built |

The marked test deleted the witnesses' files by hand, which no design survives, and which they no longer do. Its successor fills their room, and waits until they have dropped those files themselves.
