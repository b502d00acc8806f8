# An audit of the promises, and of the checks that changed

**Problem.** Many tests were changed by the authors of the code that they test, some after a failure. This is a reading of those
changes from 9e95291 to b4b8532 by someone who wrote none of them, and a check of the promises with the second client.

## What is promised, and how it was checked

By `outsider/`, from its record of what clients sent and got. Counts are from `faults` at 561e0b1, and then at d706dd1.

| promise | check | result |
|---|---|---|
| P1 saved is found | 57,500 and 59,208 lookups held to a saved record; longest stall 830 and 287 ms | held, except in `rollback` |
| P2 genuine; one directory an epoch | every record verified again; headers watched across restores | held |
| P3 at most 3 relays an epoch, one in a seat | hoarders, `stall`, `revoke` | 3 at most; two in a seat in `rollback` |
| P4 late or refused | hints, majorities, no answer from a replica that is down | held |
| P5 one puzzle, one relay; the budget | races, forgeries, knock-outs, spent vouchers after restores | held, except in `rollback` |
| P6 no relay's address at servers | disks and logs searched; memory and traffic were not | held |
| P7 a relay is a pipe | 1,053 and 1,073 downloads compared, with honest relays only | held |
| identities are kept | 491 and 393 check-ins after every server had crashed | held |
| recovery; lookups without a council | 65 s without one; longest time offline 15.9 and 11.8 s | held |
| a council with no data does not start; one copy restores it | `revoke`, `restore`, `rewind`, `churn` | held |
| a restored home keeps its relay | `revoke` | **not in a revocable seat**; the guide now says so |

Not checked here: P8, wrong clocks and time bounds, portals' quotas, amendments, hostile relays, syncing, and the model's figures.
The second client imports nothing of ours, and all that it sends is in `docs/protocol.md`. It does not keep a span of time, read the
portal's staple or wait after Unheard, so those parts of the specification have had no second reader.

## Every run

The machine was busy with other work: a load of up to 330 on 32 cores.

| binary | runs | result |
|---|---|---|
| 561e0b1 | the seven older scenarios; `stall` with seeds 2 to 8 as well | all pass, `stall` 8 of 8; 12 of 12 doctored records caught |
| 561e0b1 | `revoke` | passes, but two of its three hoarders shared a home. It now makes sure that they do not |
| 561e0b1 | `rollback` | **fails**: two vouchers each bought a second home, and a home was shown a relay beside a sound one |
| d706dd1 | all nine | eight pass. `rollback` **fails**: two live relays in one seat and term, and 34 misses of a saved record |
| b4b8532, with the fix (669a4b6) | `rollback`, `revoke` and `restore`, unchanged, once each | all pass. The other six were not run again |

**`rollback`** puts every member on an old disk while the portals cannot reach them. After 5 s of silence members went on as if nothing
was lost. The state kept only its last stall, so after one more crash the restore was never noticed, even with the portals back.
The council's simulation could not find this, as its checkpoints always arrive at once. [101](101-noticing-a-restore.md) has the fix.

## The changed checks

Weaker without good cause, and now strict again:
- **The council's simulation.** A planted flaw, releasing on one member's word, was swapped for another when it was not caught.
  The cause was that a lagging member never answered, since it was held to the first member's checkpoint. So no schedule had a stale answer.
  My first guess was that lags were too rare, and an ambush that forced them caught nothing. With a checkpoint for each member the flaw is
  caught within two seeds, and 1,000 schedules (519 restores, 55,775 releases) break nothing.
- **Seating's property test** had stopped requiring a higher term when a seat changes hands, which it again can.
- **Six-byte matches** were weighed against all addresses together, so in a large run a leak of every ingress passed for chance.

Weaker, by a stated change of design:
- `TestRestoringACopyFromBeforeAnAmendment` now waits until the surviving gateway has the header. It tests recall fairly, but the
  schedule that failed gave a real second directory, and still would. `promises.md` now says so.
- `TestEverythingSurvivesKillingEveryone`, the seeded simulation's clients and the founders' wallets start with a known time, and
  `TestLiarsCannotSetTheClock` is gone: replicas no longer tell the time. A client with no span is left to the tests of false time.
- `TestFromFirstRoster` plays the portals, since a restarted council now waits for one. A new test covers the wait.
- A relay in service that forwards nothing is no longer gone, and a sibling no longer judges one.
- One six-byte match of a relay voids a small run and is only a note in a large one. Four-byte matches are new, and stricter.
- Lost identities and seats are counted apart after a restore, only between the copy and the loss.
- A failed link between machines excuses as a partition does. Only lost probes count, but nothing limits how much of a run it may cover.
- `mayRestore` leaves out two restores in one epoch, which the guide forbids, and which can spend a voucher twice.
- `TestReportAheadOfHandover` and `TestDeadRelayCostsNoSeatInLaterEpochs` went with their mechanism. Their successors, and `stall`, cover the race.

As strict or stricter: the P5 rule, the trials' terms, the lookup's and the puzzle's tests, `TestRefillBudget`, the portal's other tests, and the
second client's `earn`, `rewind` and `restore`. `fourth-seat` has a third edit, but it only lets the planted flaw show.

**Left.** In one run of `greedy`, two of the three homes that it knocks out were the same home. The limit of relays in a /16 went from
32 to 64 to admit the 70 in `faults`; spreading those over several networks would have left the limit to be chosen on its merits.

## A second reading, from 9eb61ad to 5b8af7e

By someone who wrote neither the code nor the audit above. It is a reading and a few unit tests, with no live run.

| change | verdict |
|---|---|
| the checker's `restoreAt` | **Weaker, with cause.** What was decided after a member crashed is on no disk once the others are rolled back, and what it knew is still demanded. It now has a unit test. It excuses a little too much: if three of four crash and the fourth is rolled back a second later, nothing need be lost, yet an identity from the 2 s before the crash is counted apart |
| the council's tests send a `Watch` when a Redeem is told to retry | As strict. It has no checkpoint and is from one portal of two, so it cannot end a restarted member's wait. "With no portal up" now means with no checkpoint |
| `TestTags` | Weaker by design: two portals must now give an address the same tag. The portal's and the council's tests check that |
| the second client's `earn`, and `TestRestore` | As strict. They read `first_voucher` where they read the hint. `earn` still believes one member, so the rule of n − t + 1 has no second reader |
| the flood of Joins runs alone | Its assertions are the same |
| the simulation of liveness; `TestHostileDealer`; the second client's list of servers' kinds | Stricter |
| `ingress-all.toml` | A tenth of the size, and an hour for a day. It checks nothing, but figures from the old file cannot be had from it |
| the audit's own 69f2033, effdc8c and a3d4e39 | Stricter |

**A restore could still go unnoticed.** A member kept only the latest checkpoint handed back. Let one portal hold a checkpoint from just before
the backup, and the others be over 5 s late. The council goes on, that portal hands back a fresh checkpoint, and the late ones from the lost history
are dropped as older. With four members and two portals, a spent voucher then bought a second home. A hostile portal can keep such a checkpoint on purpose.
That is fixed in 78a482c, with a test of that schedule.

**The blind tags.** We found no way from them to a beacon or a share, nor round the ration. But a repeated point is free and is evaluated afresh,
so a stolen portal, or a member that replays its requests, could fill the 64 places for tags and hold up all enrolment. That was not tried.
