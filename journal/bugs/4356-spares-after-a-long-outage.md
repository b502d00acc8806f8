# 4356: Spares after a long outage

**Found by** a model that checked what the guides admit, on real processes with epochs of 3 s.

**How it showed.** After an outage of the council, a client turned to a puzzle though the council would have taken its spare. The next voucher that it earned deleted the spare.

**Cause.** The council counts no outage towards a voucher's age. The client could not know that age, and guessed that it was at most three days less than the dates said.

**Fix.** The guess is deleted. A lapsed spare is offered before any puzzle, the newest first, and an invitation is judged by the council too. A spare goes when the council calls it worthless, or a signed roster has voided its era.
After one lapsed spare is refused, those that are no newer are set aside for a minute. Otherwise a wallet with a dozen would hold its owner's puzzle up for a dozen refusals.

A seventeenth spare used to push out the oldest, even a valid one, and even if the new one was about to go to a friend. Now only a lapsed one makes room, the oldest first, and valid ones may number 1,024.
Keeping every lapsed one was rejected: a seized wallet would show in which months its owner ran the program, for years back.

**Cost.** Someone whose spares have truly expired is refused once before the puzzle begins. A lapsed spare can still be pushed out of a wallet that has 16.

**Tests.** `TestASpareThatLapsedLongAgoIsOfferedBeforeAPuzzle`, `TestExpiredSparesGoOnlyAsTheyAreRefusedAndDelayNoPuzzle` and `TestASeventeenthSparePushesOutOnlyOneThatHasLapsed`.
