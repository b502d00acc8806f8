# One rule for old disks and for a council that has gone back

**Result.** A member that has seen a checkpoint at height H does not answer until its chain has that block, and does not vote below H.
This replaces [051](051-a-member-does-not-believe-its-disk.md)'s sitting out, its belief in the few who have disks, and the guessing of restores.

**Problem.** A member cannot tell an old disk from a current one. It used to ask the others, and a second mechanism asked the portals.
The second stalled the council when a portal was dead, and could be made to declare a restore.

**The rule's edges.**
- *A checkpoint counts if over a third of the roster signed it.* The plan was a quorum. But a member whose roster is one replacement old knows
  only two of three signers, and would think itself current. One honest signer shows that H is being decided, and that is all the rule needs.
- *A fork needs a quorum of the members at that height,* since an honest member may precommit in a round that fails. The proof is kept on
  disk and passed on in the status, so one portal's word to one member stops them all.
- *It may vote at H.* Otherwise a hostile member could stall the council with a commit whose block it hides.
- *Another member's own last block is let pass* if it is within 8 of ours and we had caught up. Under load someone is always a moment ahead.
  What a portal shows is never let pass.
- *CometBFT starts only once over a third of the members with disks, or all, have answered.* It asks for each vote once, so a signer that
  refused meanwhile would hang a round. Now a refusal is only ever at a height that is decided.

**Forgotten votes.** Each status carries the asker's last vote and last precommit for a block, which go into CometBFT's own signer. A
forgotten lock is kept by rejecting other proposals. [240](240-cometbfts-own-node.md) has the tests that fail without this.

**What is left.**
- A vote that reached only members who are silent, or who restarted too, can be signed again. Sitting out two heights made that rarer.
- A lock that was learned this way is lost at a second restart in the same height.
- If three of four lose their disks, the operators must restore. One member's word no longer founds the others' state.
- Over a third of the keys of an old roster can stop a member that still has that roster, until its `checkpoint` file is removed.
