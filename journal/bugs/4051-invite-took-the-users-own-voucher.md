# 4051: `invite` took the user's own voucher

**Found by** a model that recorded clients' requests in random waves, on real processes.

**How it showed.** A blocked client with no spare solved a puzzle of effort 16. Its user ran a plain `invite`, the friend got that voucher, and the client began the puzzle again with no relay.

**Cause.** `spareToGive` took any unspent voucher with at least the effort, as soon as it existed. A move first lets one more dial fail, so it lost the race.

**Fix.** While the relay is in doubt, the voucher that a move would spend is passed over. At any time a friend gets only the rung that was asked for.

**Cost.** Such an invitation waits for a puzzle of its own.

**Tests.** `TestAFriendIsNotGivenTheVoucherThatAMoveIsWaitingFor` and `TestAFriendIsNotGivenADearerVoucherThanWasAskedFor`.
