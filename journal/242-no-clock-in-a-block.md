# No clock in a block

**Result.** Votes are dated by their height, and every member's voting power is 2. Neither a wrong clock nor a hostile member can now make a block invalid.

**Problem.** We do not use the time in blocks, but CometBFT checks it: it must be the median of the last commit's votes, and later than
the block before. With a power of 1 each, that median rounds down: it is the earliest of three votes, or the second of five. So a hostile
third that dates its votes in the past, and is among a bare quorum, leaves no valid next block. This was so at 96af294 too. It was found by
reading; `TestBlockTimeIsHonest` shows it in CometBFT's own function for 4, 7 and 10 members. No live attack was run.

**Choice.** At a power of 2 the median is an honest vote, and quorums are the same. Dating votes by height takes honest clocks out as well,
and makes a vote that is signed again identical to the first. `BlockTimeTolerance` is off, blocks carry no evidence, and there is no light
client, so nothing else in the ledger reads a wall clock to decide what is valid.
