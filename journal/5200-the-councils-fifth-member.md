# 5200: The council's fifth member

**Result.** With one member down and two starved, a move's p99 fell from 8.5 s to 4.1. **The target of 3 s is missed.** A sound council is about as quick as before.
Three designs that were built showed no gain, and one let hostile members stall the council. They are in history.

**Problem.** In [3341](3341-the-country-again.md) a move took 7 s. Five of seven must vote and answer, so a starved member was needed for both.

**Roofline.** By our estimate, a move needs about 30 µs of a member that only opens, applies and answers it. At 0.16 of a core, 10,000 take 1.9 s, and they come over 2 s.

## What was kept

| change | why |
|---|---|
| Only a move's proposer verifies its signature | That was a quarter of a member's work. The others were sent the move under its owner's ticket, which proves as much to them. They verify only what they were not sent |
| A block that a quorum has prevoted is not checked again | Members can now differ on a hostile proposer's block. If some locked on it, the rest would refuse it for ever. CometBFT already precommits on such a quorum's word |
| Up to two members that say they are starved lose their turns while moves wait | Such a proposer took 0.7 to 1.2 s, which was more than the others would wait. It knows from its meter of stalls |
| Before it votes, a member waits up to 0.2 s to open the moves that it has been sent; a spared one, 1 s | A starved one spent a second on signatures, for moves that lay unread in its own queue |
| A proposal's timeout grows with what waits; a round ends at once when a quorum is for no block; a silent member is skipped in later rounds too; one that has just voted is never skipped | Each was a wasted timeout in a trace. None was timed by itself |
| Withdrawn questions are dropped, and a move is held for 6 s, not 4 | Not timed by themselves. Both are in the second row below |

The most that a hostile proposer gains is a decided move with a false signature, which its owner did send. Nothing verifies a decided block's signatures again.

## On 32 quiet cores

The forms ran side by side, on cores of their own that were drawn afresh each time. All seven members and the generator shared a form's four cores, or eight for the last column. Every run was valid, and no answer was wrong.

    go run . wave -blocked -identities 200000 -relays 5000 -gateways 4 -n 10000 -over 2s -patience 20s -fault "3s kill 6 0" -starve 3/0.16 -starve 5/0.1

The sound runs had `-n 25000 -gateways 6`, and no fault. Times are the move's p99, in seconds.

| form | commit | starved: median (range) of six | sound |
|---|---|---|---|
| before | df3fb2ff | 8.5 (7.4 to 10.1) | 1.59, 1.56, 1.99, 2.31, 1.89, 1.68 |
| skip who has not voted, hold longer, heed withdrawals (**lost**) | c01cc1c2 | 7.9 (6.1 to 9.2) | 1.88, 2.58, 2.01 |
| that, and rely on three others' votes (**lost**) | b9097fcb | 4.9 (3.9 to 5.6) | 1.51, 1.92, 1.92 |
| only the proposer verifies, by itself | f6ae75ea | 5.0 (3.4 to 7.3) | 1.15, 1.52, 1.52 |
| **all that was kept** | 0f9c9fd3, with `Prepare` turned off | **4.1** (3.3 to 5.6) | 1.69, 2.29, 1.58 |
| that, and the next proposer verifies ahead (**lost**) | 0f9c9fd3 | 4.7 (3.2 to 5.0) | 1.52, 1.80, 1.80, 2.30, 2.00, 1.96 |
| 0f9c9fd3, with nobody spared | | 5.7 (4.6 to 8.1) | |
| 0f9c9fd3, with no wait to open moves | | 5.1 (3.4 to 5.8) | |

A column of three is from the first, third and fifth runs for b9097fcb and f6ae75ea, and from the others for the rest.
Sparing and waiting each won four pairs of six, which is weak. On busy cores, in a slightly earlier form, each won three of three: 5.0 s against 6.3, and against 5.5.
The last four rows also have other changes of that hour, such as the removal of prepared homes. Whether that is why f6ae75ea is quicker when sound was not traced.

## On seven machines

**The question.** Does any form slow a sound council that has machines of its own? Seven members and five generators had 8 shared virtual cores each. 85,000 moved in 2 s, with 62 portals, and one member was killed.
Each figure is one run: the move's p50; p99 at a typical generator. **The hosts varied more than the forms did.** The form that was kept was not run here; 6d17a09c is the nearest.

| form | no added delay | 40 ms apart, first set of runs | second set |
|---|---|---|---|
| before | 1.7; 2.2 | over 7, with many unanswered, twice; void | |
| b9097fcb | | 6.0; 6.6; void | |
| e92a6e6e: proposers verify only in their turn | | 5.5; 6.2 | |
| 6d17a09c: and ahead | 1.5; 2.0, and 1.0; 1.3 | over 6, with many unanswered, twice; void | 3.0; 3.6 |
| that, with the witnesses' blocks cut off, as a probe | 1.1; 1.5 | | |
| 856f899f: brief answers (**lost**) | 1.5; 2.2 | | |
| ec05aa5e: and blocks without signatures (**lost**) | 1.2; 1.7 | | 2.8; 3.8 |

## What failed

- **Relying on three others' votes** is as quick, but three hostile members could then have any forged entry decided, where it takes five.
- **Skipping a proposer that has not voted yet** split sound members, and cost 0.9 s in one trace. **Skipping by how late its votes come** misled the starved, who read their links unevenly.
- **Skipping one whose vote is missing and overdue** (7fe039e2) worked, but a model that attacked it made any member late through the wait for moves. With four members spared, which was then allowed, two hostile ones halted all moves for 25 to 40 s. The first rule is gone, and two at most are spared.
- **Waiting while CometBFT calls** holds its lock, and stops a fake clock. The gate waits instead.
- **Our wrong guess, that links of 400 Mbit/s were the limit.** They reached 1.4 Gbit/s. On that guess, four members of seven left out the common part of each answer (c2fbb0df), and blocks lost their signatures, which a member that lacked a move fetched from the proposer (c04f9eb5).
  Together they halved what a member sent, and no time was clearly gained. The fetch also let one hostile member freeze the council for 20 s, until that was mended.

## What stands in the way

1. **A starved member is simply full.** It used about 145 µs a person in all, against 220 before. Its profile is flat: opening moves 18%, held questions 15%, portals 14%, homes' answers 10%, applying 6%, consensus 6%.
2. **Every skipped turn is a round of votes,** which needs the starved member twice. CometBFT has no way to pass a turn.
3. **Bytes.** A member sends about 4 kB for a move, by computation: 2.2 kB to 17 keepers, and 1.6 kB as the answer. Every member sends the same blocks to witnesses of its own. Without that, a move was about 0.4 s quicker in one run.
4. **Distance.** At 40 ms a block of 4 MB took 0.4 to 0.7 s to arrive, and a move twice as long or more. We suspect TCP's slow start, and did not trace it.

Two hostile members can still hold one height in seven for about 6.5 s, by having one honest member lock on a block. That is [5201](bugs/5201-hostile-members-and-skipped-turns.md), and is older than these changes.
