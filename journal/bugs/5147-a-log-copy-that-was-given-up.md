# 5147: A `log-copy` that had been given up proved a restore whole

**Found by** a model that [read the limits again](../5146-a-second-reading-of-the-speed-work.md#limits). Another then showed it on real processes, in two runs of two.

**How it showed.** The folder's disk went out of reach, and the operator removed the link, as the guide allows. A friend used an invitation. The server was lost, and restored from its backup and that folder, with "Nothing is lost". The friend was unknown, and the invitation bought a stranger a home. With the link left in place, the friend waited and nothing was lost.

**Cause.** The proof took it that a member says nothing which its copy lacks. That holds only while the link is there. The member marks a folder that it has left, but could never reach this one.

**Fix.** The copy never stands in for the witnesses by itself. The refusal prints when it ends, and asks the operator to vouch that it was linked until the loss. The guess that a copy within 32 blocks of the end is in use is deleted.

| not chosen | why |
|---|---|
| Never go on without the folder | One dead disk would stop the network for good |
| Go on only by a restore, which begins an era | The old backup and the folder know of neither |
| A lease in the folder, which the member must outwait | It has run out by the time of any real restore |
| Have the operator discard old backups | The guide said so already, and it is no proof |

**Cost.** Every restore that rests on `log-copy` is run twice, the second time with `--vouch`. An operator who vouches wrongly still lets a voucher be spent twice, though [receipts](../5480-receipts-for-a-lone-server.md) bring the homes back.

The two scripts of bug 4151 stop at that refusal, and need the flag added.

**Tests.** `TestALogCopyThatWasGivenUpOutOfReachProvesNothing`. Those that restore from a sound copy now vouch, and the seeded test does so just when the copy is sound and the witnesses are too few.
