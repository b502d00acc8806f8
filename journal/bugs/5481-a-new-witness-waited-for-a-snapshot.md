# 5481: A new witness waited hours for its snapshot; and 4394

## 5481

**Found by** the model that wrote [5361](../5361-witnesses-trade-blocks-for-a-snapshot.md), which left it open.

**How it showed.** A witness with a new disk was given only the council's next snapshot, up to three hours later. If the others were replaced meanwhile, and the members then lost, no log reached back to the backup. On the fake clock a new witness had none after three minutes.

**Cause.** A snapshot had to cover every block that the witness lacked, and members take them only at agreed heights.

**Fix.** Such a witness is given the last snapshot, and the blocks since as further pieces of the same file. Members have those anyway. The first piece says how far they go, so a restore fetches only what leads beyond its backup. That is the member's word: a lie costs one download.

| not chosen | why |
|---|---|
| Take a snapshot when a witness asks | Members must agree on its height, and a hostile witness could keep asking |
| Put those blocks in the log | A search stops at the first file that is in its place, and they would lie behind that |
| Do the same in a trade for room | It would give back as many blocks as a small disk wants to drop |

**Cost.** Up to 64 MiB more from each member, or half the state's size, once. Not timed at full size.

**Test.** `TestANewWitnessNeedNotWaitForTheNextSnapshot`.

## 4394, the witness's half

**Found by** a model that [read the restore](../2400-trying-to-break-the-restore.md). A test then showed it: a portal that says it has nothing was sent the whole log in each of 200 polls.

**Cause.** A keeper is given up to 1,024 saved blocks that it has missed, on its own word. Pieces of a snapshot had no bound either.

**Fix.** Each witness has a tab, in time: 10 ms for each block that it is sent twice, and half a second for each MiB of those or of a snapshot. While it owes 30 s it gets only what a save needs. What it is sent for the first time is free, so a wave is not slowed.

**Cost.** After its first 60 MiB a snapshot comes at 2 MiB/s at most: six minutes for the largest, by computation.

**Test.** `TestAWitnessCannotHaveOldBlocksSealedAgainAndAgain`.
