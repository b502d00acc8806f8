# What fresh schedules found after the fixes

**Problem.** Each fix of [100](100-a-seat-is-never-taken-back-unasked.md) to [141](141-a-place-on-the-list.md) had passed its own
tests. We then ran all the small trials, with twenty fresh random schedules, after each further change. Three batches of five found bugs.

| commit | what failed | cause |
|---|---|---|
| e6da74c | two schedules with slow lines and a restore; `restore-all` | see [162](162-one-race-for-a-move.md) and [101](101-noticing-a-restore.md) |
| 5b8af7e | `found-542295664` (P2); `slow-line` (one ask of 712 waited 63 s) | the council's clocks; chores |
| b2435fe | `found-96408594` (recovery); `found-773356548` (P1) | a revocable seat at a restore; a mute gateway |
| 9f56b31 | none of twenty | |
| 93ff064 | none of twenty | |

Nine runs at b2435fe were also void, on two machines of eight cores that were given too many at once. Six of them also reported P1 violated.
Each was run once more with room, and passed. `broken-fourth-seat` is below.

## Slow links put the council's clocks back

A member took another's reading to be as old as the time since it arrived. Over links of half a second everyone then seemed ahead
of everyone else, and they kept stepping back together. A reading now has a least and a greatest age, from the echo of our own
last beat, and a clock moves only if it is outside the span that those allow (cac2651).

## A restore took sound relays from their homes

A restored council cannot know whether it released a revocable seat after the backup, so it cleared them all. We had listed that as a cost.

| option | verdict |
|---|---|
| keep the seat | two relays in it, if it was released and given again |
| the portal reports that it never released it, and the council seats the relay again | would last for ever; a new report, and new state. Not built |
| **the portal keeps the grants that it has** | chosen. It would have none had it released them. No new grant is signed, so they last three days |

The random schedule did not fail again in three runs of the old code, so we wrote `restore-last-seats` to aim at the case.

| two runs each | violations of recovery |
|---|---|
| b2435fe | 774 and 861 |
| 496b838, the portal keeps its grants | 98 and 105 |
| 93ff064, new homes may share | 0, and 0 in a third run |

The last hundred were another bug. A restore retires every home, and a retired home's relay was never shared. So with an empty
reserve nobody was admitted, and a tenth of the asks never connected.

**A wrong guess.** Our first version let a restored home with no members last as long as any of its relays. From a backup over three days old
that held 312 of 400 relays for good. A reader found it, and no trial did.

**Left.** Restored homes that were empty in the copy can still hold their relays until those go: 12 of 400. A member who asks the council
about an unseated relay is told to move, though it may be registered. A network of over 320 relays shares only those whose homes are under a week old,
so with no reserve it can still admit nobody: a unit test did so eight days after a restore.

## A mute gateway held up every round

By our reading, a lookup's later rounds begin with the other guard, and each waited three round trips afresh for a dial that had long been hanging.
At 2.2 s a round trip, one lookup took 32 s. A dial that is already late now holds up no later post (187a3da).

The evidence is thin. In six runs each of that schedule, P1 failed in one before and in none after, and the waits did not change
(p99 72 to 74 s). On such lines P1's 30 s are some thirteen round trips, and there is little to spare.
The same goes for the one slow ask in `slow-line`, after which chores were put off for eight round trips. Fewer round trips are the real cure.

## A broken build that did not always break

`broken-fourth-seat` was often not caught. In the missed runs that we read, no Sybil had seen a fourth relay, so the checker was right.

| its scenario | our guess | missed |
|---|---|---|
| three Sybils, 40 relays | | 4 of 11 |
| three Sybils, 100 relays | the reserve ran out. That was wrong | 7 of 24 |
| one Sybil, 40 relays | their homes shared successors that another had knocked out, which filled seats unseen | 0 of 12 |

A second reader judged the last as strict for the broken build. Its control lost two Sybils, so the old scenario is now the trial `shared-successors`.
The cause is itself an attack, and is in the threat model: a Sybil that knocks out a shared successor costs other homes a seat.
