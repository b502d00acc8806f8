# 5201: Hostile members can hold up a block

**Found by** a model that attacked the changes of [5200](../5200-the-councils-fifth-member.md), with hostile builds among unchanged members, at 120 moves a second.

## Open

Two of seven split the honest prevotes three to two, and show their own to one member, which locks. They then fall silent until that member's turn, in the seventh round, while timeouts grow.
That holds one height in seven for about 6.5 s: a move took 3.9 s at p50 and 7.9 at p99, and all were served. At 8d042435, before those changes, it held one for 6.9 s.
The cause is Tendermint's rule that only a member that has seen a quorum's prevotes proposes that block again. No fix was tried, and there is no test.

## Made by those changes, and mended before any release

| bug | how it showed | cause | fix | test |
|---|---|---|---|---|
| 5202 | Two hostile members made six blocks in seven, and a move took 5 to 10 s | Four members that said they were starved all lost their turns | None is spared if more than two of seven say so | `TestStarvedMembersProposeNoMovesUnlessTheyAreTooMany` |
| 5203 | With 5202, no move was made for 25 to 40 s | A proposer kept a member waiting for moves that trickled in, and its late vote then cost it its turn | That rule is deleted, and the wait is 0.2 s | none, since the rule is gone |
| 5204 | One hostile member froze the council for 20 s at each turn | The fetch of signatures had a timeout that the proposer could lengthen | Blocks have their signatures again, so nothing is fetched | likewise |

The three attacks were run again at ec05aa5e, once each, and a move's p99 was 2.0, 2.7 and 1.7 s. They were not run on the final form, which has the same rules for turns.
