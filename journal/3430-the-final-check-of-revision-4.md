# 3430: the final check of revision 4

It was made by a model that wrote none of the shipped code. The verdicts are in the [list of promises](../docs/promise-list.md).

**Result.** At d18abeba thirteen trials and the large wave passed, at their first run, with no violation and none void. The checker caught nine of ten broken builds; **the tenth's flaw did not show** (bug 3431).
Of the 50 rows, 20 held, 28 are broken by open bugs though their checks passed, and two were not checked.
This is one run of each, on small networks with processors to spare. It says nothing of the whole country, whose last run was [void and not clean](3341-the-country-again.md).

## The check at d18abeba

It had 12 cores, beside the timed suite on the other 20. The broken builds ran earlier, beside the gate.

| trial | checks | moves | identities asked after the last restart | the wait of those online for a relay: p50; p99 | by any path: p99 |
|---|---|---|---|---|---|
| `midwave-council` | 15,854 | 205 | 233 | 7.8; 14.8 s | 2.2 s |
| `midwave-fronts` | 15,603 | 198 | 255 | 7.4; 10.4 s | 5.3 s |
| `midwave-portals` | 16,934 | 337 | 276 | 18.7; 25.0 s | **16.3 s** |
| `midwave-nodes` | 18,201 | 227 | 207 | 7.4; 22.5 s | 2.0 s |
| `midwave-everyone` | 13,736 | 134 | 160 | 10.9; 22.0 s | 4.6 s |
| `midwave-restore` | 16,553 | 298 | 226 | 7.5; 31.5 s | 2.3 s |

Everyone connected, and nobody paid by mistake. Downloads broke only where portals restarted: 33 and 39. A fault of one portal in three costs most: it doubles the usual wait, and some have no path for over 8 s.

- **`crash`.** All 45,000 were served, the last after 15.5 s, and none of 699,774 answers was wrong. The generator was at most 0.04 s late. After one more restart, all seven members knew all 21,508 moves. 7,380 would have had to look their relay up, which this does not time.
- **`hostile`.** All seven passed, with 89,287 checks.
- **The gate** passed, with 4,626 tests. **The timed suite** passed all that it runs every time, and three jobs of its rotation. Three of its tests showed their open bugs.

**Not run at this commit:** the other trials, any random schedule, nearly all of the audit's schedules, and twelve broken builds. No trial here has relays behind NAT, a CDN or a loss of unsynced writes, and the six have lines that lose nothing.
Prepared homes and strained portals are not forced in the six. Other runs at this commit are in [3341](3341-the-country-again.md) and [3580](3580-the-final-timing.md), where one `wave` of three was void on a stalled host, and broke `recovery`.

### A flaw that did not show

`broken-expired-lease` failed: the checker found P2 unbroken. It was right. Read without the checker, the record has no expired registration among those returned, and the closest had 0.31 s left.
The build takes out three checks of a lease, but the client has a fourth, `Result.Lapsed`. The same build had been caught in a rehearsal. With that check taken out too, it was caught in three runs of three.
That edit belongs in `expired-lease.toml`, which is built into a program, and the code was frozen by then. It was bug 3431, and was made afterwards, once another model had read it. No shipped program contains that file.

## The problem

The last check ([1961](1961-the-final-check.md)) ran at several commits on a full machine, and its list had 250 rows, most of them "not checked". Few trials put a fault into the second in which people move, and none then restarted the council to see whether it had kept their moves.

| option | verdict |
|---|---|
| All trials and the whole audit | Over eight hours |
| A new recorder and judge | Varnia's already imports no shipped code, and has broken builds to show that it can fail |
| **Six trials aimed at a wave, and `wave` with faults** | Taken. The trials have real clients and every role, but only 300 people online. `wave` has 45,000, and only the council is real |

The list now has a row for each promise that a user or operator would rest on, with its checks named. The old rows about single commands and flags are in its history.

## Why people gave up after all members crashed

[3100](bugs/3100-trying-to-break-the-councils-pipeline.md) left this open: 5 to 8% gave up, and few were served for 20 s. **It was the generator.** Members keep registrations only in memory, and portals do not send them again before the next renewal.
So after a crash of all members, a mover is told a home but no registration. A real client then looks it up at the nodes. `wave` has no nodes, and its people asked the council again until they gave up.

| 12,000 people in 30 s, all members killed at 21 s for 2 s | gave up | served in the 5 s from 30 s | the last |
|---|---|---|---|
| `wave` as it was | 2,661, of whom 2,659 had been told their home | 1,935 | never |
| counting those who would look up as served | 0 | 4,460 | 16.4 s |

Each is one run on four busy cores, and void, since the generator was 0.55 and 0.53 s late. The trial `midwave-council` has the real lookups, and `crash` has since been valid.

Nobody is served for about 10 s. Two are the fault, and five are the wait for a witness that is down: `wave` lists one gateway that never answers.
The first guess, that busy cores were the cause, was wrong. Portals could send their registrations again to a council that has restarted, but that is a burst at its worst moment, to save one lookup.

## Changed tests that were read

| test | finding | done |
|---|---|---|
| `TestHostileControlsCannotStopADecision` | The two rows at the floor follow the new rule, which needs two round trips. But all seven had been given one, and five did not need it | Those five have their limits of bb53a529 again |
| `TestABusyGatewayInTheFirstRoundAddsNothingToTheSecond` | Sound. Its extra second is only for as long as the gateway is still busy, and to forgo it is bug 3201 | |
| `check.Unsettled` | Sound. It only decides whether a run is void, and a relay that has people is judged as before | |
| `TestASilentConnectionIsNotUsedAgain` | The replacement follows the rule, and catches the same flaw. But it no longer showed that the next request succeeds | A test of that name does again. Both fail if the rule is taken out |
| 1447's test | Looser: it awaited the decision, and not the payment | Its network now has open ports, and it demands one payment and a page |
| 2443's marked test | It could not have passed after a fix | It is the same test with STUN down for all, so 1447's is its control |
| `TestAWaveBehindACDNWithEveryLimitHasTrafficWithin8Seconds` | Its puzzles were made cheap, and its cases run in turn, after it had failed ([3370](3370-few-connections-to-a-gateway.md)). Sound: both only free the machine, and each network has the same people, limits and deadlines | |
| `TestStrainTakesAMajorityAndCountsOnlyAtAFewPortals`, `TestWhatIsParkedIsBounded`, Varnia's measurement of clocks | They follow new rules, and are as strict | |

The nine tests of bug 1225 are [in its entry](bugs/1225-loosened-fault-tests.md).

## Code that was read

Short moves, the bundler, tickets, the witnesses' keepers and the gathering of their logs; and, as each was merged, parking, strain, prepared homes, a wallet's openers and the rule that a dial must have left. That found no fault in the product.
It missed the faults of strain and parking that others then found (3490 to 3492, 3520 and 3521). It found two tests that new code had broken: a broken build's edit, and the state's random walk, which never set a member's count of a crowd. The walk now has prepared homes and strained portals, and its twin stays equal.

## Rehearsals

These had four cores of a busy machine, and are no verdicts.

| commit | run | result |
|---|---|---|
| fee3cec7 | `midwave-council`, as first written: 600 online, 120 relays and leases of 20 s | **Void, and broke P1 80 times and `recovery` twice.** It needed 3.5 cores, and tests ran beside it. The six were then halved, and all but `midwave-nodes` given the shipped leases, so that no renewal hides a lost registration |
| fee3cec7 | the six, one at a time | Passed. Their terms then gained limits on failed pages and broken downloads |
| 386cdb4e | ten broken builds, and their controls | All were caught, and all controls passed |
| 386cdb4e | seven hostile trials, three at a time, beside the gate | Three passed. **`hostile-nodes-02`, `hostile-lifeline` and `two-hostile-members` were void,** and the first and last broke promises of time: P1 5 times, and `recovery` 46 and 69. **`dark-wave` failed,** with a p99 of 12.2 s by any path; its cores were full, and clients took up to 2.8 s to open |
| 4fdc957d | the six, and `two-hostile-members`, one at a time | Passed |
| 4fdc957d | `crash` | **Void:** the generator was 2.6 s late while seven members loaded their states. Nobody gave up, and nothing was wrong or lost. Members now run at a lower priority than the generator |
| 1356f548 | `crash`; `dark-wave`, `hostile-lifeline` and `hostile-nodes-02`, one at a time | Passed |
| 1356f548 | `-recall`, against members that never say that someone has left | It failed, as it should |
