# 464: one member down and one disk lost, of five or six

**Found** by the trial `found-956665896`, with four members. [Entry 1602](../1602-attempts-on-the-councils-open-bugs.md) shows that no design could go on with four or seven, and that one could with five or six.

**Cause.** A member that had forgotten its votes rejoined a height only if it heard every other.

**Fix.** It is also enough to hear more members who remember than a quorum can spare, and the hostile ones. Every quorum then has an honest one of those, which is all that the argument for rejoining used. With five or six that is three.

- A member that has rejoined is no witness at that height or the next, where it may have prevoted. Its signer's file says so, and so outlasts a restart. That is the proof that 1602 lacked.
- The first form still stalled. The others left a round without a quorum of prevotes only on precommits from enough members to include an honest one, and here only one is passing. One now suffices, if a quorum is up and too few of them can prevote.

**Cost.** One more write at a rejoin, and one field in members' status. The member that was down may hold a forgotten prevote, and warn of conflicting votes when it is back.

**Tests.** `TestFiveOrSixGoOnWithOneDownAndOneDiskLost`, `TestAMemberThatRejoinsWithoutOneKeepsTheOthersLock`, `TestAMemberThatHasJustRejoinedIsNoWitnessForAnother` and `TestRandomFaultsOfFiveOrSix`. None has a hostile member: that part rests on the argument.
