# 4800: whole needs a proof

**The problem.** `judge` was a list of reasons to doubt, and called a restore whole if it met none. Three of those lists' gaps let a voucher be spent twice (bugs 4002, 4159, 4550). In four more cases blocks on a disk were given up (4001, 4151, 4161, 4352).

**The design.** Finding blocks and proving that there are no more are now apart.

- *Blocks prove themselves,* so they are taken from anywhere: a copy, a damaged log, a file with the wrong name, an earlier era.
- *The proof is about members.* Nobody is told anything until a threshold have said it, and each honest one first has a quorum of witnesses save its checkpoint. So a member is *bounded* if enough witnesses to meet every quorum show an original checkpoint on the chain, or its `log-copy` does. The restore is whole if the other members, with all who may be hostile, are under a threshold. That holds for every roster from the chain's end on.
- *Any other checkpoint that is heard stops it.*

The rule is `judge.go`: two pure functions, of 45 lines.

| question | chosen | not chosen, and why |
|---|---|---|
| What is counted? | Each member's checkpoint at each witness | Whole witnesses, as before: one damaged file then either spoils a witness or goes unseen |
| How is an old file known? | The checkpoint is its own stamp | A stamp beside it says nothing of that file. A second file with its hash costs another sync before every home |
| A checkpoint whose blocks nobody gives | Refuse, and offer `--vouch` if the others are a proof | Ignoring it hides a rollback (4355). Obeying it lets one liar void every voucher (2400). The two runs look the same, so only an operator can tell |
| An emptied witness that is catching up | The member marks such a checkpoint as partial | A field in two messages: the checkpoint is opaque to witnesses, so a mark needs no change there |
| Later operators and a loss | Each gives `--lossy` | Otherwise the first could sign everyone's vouchers away |

**Wrong guesses.**
- An `origin` that had been used was at first taken as a backup of its era. An operator who was only late then declared a rival to the living one. That and six more holes are in [5060](bugs/5060-holes-in-the-new-restore.md).
- Asking for files by exact name would have made the command of 259a0610 find nothing at a new witness, and sign a loss.
- The first recipe lacked the rosters' signatures: see bug 4801.

**The seeded test** is `TestARestoreIsWholeJustWhenItCanBe`. It passed 10,000 seeds before the fixes of 5060 to 5066, in which 5,470 restores were whole, and 3,418 had to be. After them it passed 5,900, when its time ran out. In between it found 4802. With the fixes of 5131 and 4406 it passed 10,000 at 80129769, in which 5,561 were whole, and 3,519 had to be. On 259a0610, 500 seeds gave 2 restores that were called whole and were not, 143 losses that were signed unasked, and 2 needless refusals. Four more worlds failed in an earlier restore.

**What it does not draw:** hostile servers, which have their own tests; changes of roster; logs of several files in one era; and snapshots, which leave no trace (limit 90).
