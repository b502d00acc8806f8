# 4406: What was avoidable in limit 2221 (partly open)

**Found by** a model that read the limits (also 4353 and 4354).

| part | outcome |
|---|---|
| A backup from before the last restore | Fixed: [4352](4352-a-second-restore-lost-the-later-era.md) |
| Blocks were dropped after 35 days, though there was room | Fixed: that rule is deleted. `TestNothingIsPrunedWhileThereIsRoom`. Sealed blocks now stay longer on a witness's disk |
| A backup that is damaged after its snapshot | Fixed: the logs supply the rest |
| A backup from before revision 4 (4353) | Witnesses then kept no blocks, so every copy is gone. Those from the upgrade on cannot be applied across that gap |
| Blocks that are dropped for room | Open. Witnesses would have to keep a sealed snapshot, and prune only behind it. That is the whole state, sent to each keeper in parts that can be resumed, and was not built |
| A member that joined later cannot open the blocks (4354) | Open. Sealing old keys to new members would do, at the price that each new member can read all history. An operator who sat then can make the origin, and one must remain anyway to pass on the council's key |

**Test.** `TestABackupThatIsOlderThanTheLogsLosesNothing` is marked.
