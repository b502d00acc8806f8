# A restore is declared, and begins an era

This replaces [101](101-noticing-a-restore.md) and [121](121-a-restored-council-asks-the-gateways.md).

**Problem.** The council guessed at its own restore, from times that portals kept for it. A guess can be wrong both ways, and the second client's
schedules showed both. It declared a restore when nothing was lost (`false-a`), and two hostile members could cause that by replaying a portal's request.
It stalled with a threshold up when a portal was dead (`late`, `frozen`). It missed a real one (`twice`, `blink`, `stale-portal`), and a voucher bought two homes.

**Choice.** Stopping takes proof: a block that the council signed, and that no member has. Going on takes a threshold of operators, who sign a roster
with the next era and the hash of the state to go on from. The era is in the chain's name, ticks, portals' requests, vouchers, puzzles and homes' IDs.
Claims do not have it: without a voucher a replayed claim changes nothing in a restored home, and so a client can check in before it has the new roster.

The options were reasoned, and only the chosen were built.

| question | chosen | not chosen, and why |
|---|---|---|
| who makes the origin | the first operator; the others check that the gateways hold nothing that it lacks | each for themselves. Gateways forget epochs as time passes, and can reorder signatures, so two operators would get two hashes |
| how signatures meet | members ask one another | by the ledger, which is what has been lost |
| what a portal keeps | each member's last checkpoint, unread | the newest genuine one, which links the ledger's code into portals for no gain: a liar spoils only its own |
| amendments by the same file and request | no | a roster must not be signed before the keys are dealt to its members, so amendments need their two steps anyway |

The era's roster is signed outside the ledger, so members may hold different signatures for it. Snapshots therefore leave it out.

**What the trials found.** Portals read their grants as soon as the new era answered, when its time was still the copy's. They dropped those for the epochs
between the copy's last and the lost history's, and never asked again. `rewind`, `churn`, `restore` and `restore-all` all failed, 13 epochs after the copy
(240, 585, 509 and 426 violations of recovery). Members now tell portals to read everything again when the time reaches a recalled directory.

**Wrong guesses.**
- That `rewind` and `churn` had passed, the first time. The second client refused any bulletin that came with a roster, so after the restore it looked nothing up.
  Only a note showed it. A newcomer's voucher in each epoch is now a requirement.
- That `restore` had found a voucher with two homes. It "showed the same puzzle again" by solving afresh, which in a new era is another puzzle. It now shows the old solution.
- That six trials fit on eight cores. Two were void, with P1 violated, and the batch was stopped. Three fit.

**Left.** [What no design can notice](../docs/promises.md#disks-that-go-back). A declaration could at first be taken back, and an origin could hold any keys:
see [247](247-a-declaration-is-for-good.md).
Varnia plays the operators only when the council is on one machine.
