# The promises, checked again after the new council

**Result.** At df5ca38 no run gave a wrong answer: P2 to P8 and the identities held everywhere. Three defects made people wait too long, and are
fixed, each with a test that failed first. One limit of P1 was not written down, and now is. The checks were made by someone who wrote none of that code.

| at df5ca38 | |
|---|---|
| `varnia promises`, with twenty fresh schedules | 115 of 118 passed, and all 18 broken builds were caught. `found-773356548` and `quick-restarts` failed, and `mute-site` was void |
| `cheap-attacks`, alone on 16 cores | passed: the crowd's p99 1.07 s, newcomers' 1.9 s, 5.3% of relays known, none of the crowd stranded, no mistaken re-hop |
| nine trials of the council, with seven members | all passed |
| six new schedules | five passed, four of them also with seven members. `deadline-no-verdict` fails P1 |
| `outsider` | all 29 passed, and 21 again with seven members |

The large trials and the broken builds ran on 16 cores of a shared machine, and the rest several at once on machines of eight. Real power loss was not tried.

## What is promised, and what checks it

| promise | checked by |
|---|---|
| P1 to P8, identities, recovery | Varnia's checker, from the record of each run, and the second client's |
| a minority learns no address from the tags | `red-tags` |
| a member on an old or empty disk catches up first; the shared keys outlive lost disks and members | `council-crash`, `disks-in-turn`, `false-b`, `fork`, `fork2`, `swap` |
| a restore is never guessed, and nothing of a lost history counts | `false-a`, `red-restore`, `undeclared`, `twice`, `stale-portal`, `blink`, `seat-from-the-backup`, `two-eras` |
| a threshold serves beside a dead portal; P1 needs no council | `late`, `late7`, `frozen`, `dead-portal`; `keys` |
| no minority of clocks moves the time | `two-clocks` (seven members), `one-clock` (four) |
| nobody stays over a minute on a relay that carries nothing | `trapped`, `cuts`, and unit tests. **The checker has no rule for it** |

Each case in the five middle rows passed with four members and with seven.

## Failures

**A lookup of 32.7 s** (`found-773356548`, P1). A home had no relay, so after a majority had answered, two more rounds asked the one mute replica. A round
with no reply was taken for the gateway's fault, so the client tried every gateway, and waited ten round trips for one that was mute. Now such a round ends when
it has been carried. Of lookups begun while only those two were mute, the p99 fell from 20 to 21 s (four runs) to 11 to 12 s (three), and the longest from 26 to 33 s to 16 to 22 s. P1 failed in two runs of four before, and in none of six after.

**A relay could hold a client for over a minute** (`TestARelayCannotShedItsStrikesByChangingPortals` failed 46 times of 60 on a busy machine, and none of 60 now). Two connections
that delivered a kilobyte made the line count as frozen. Each later one wiped the relay's strikes, and only those led the client to look at its 40 s. Now any loss does, and a relay
that has struck out is not excused as a frozen handshake.

**A seated relay could stay unregistered for a lease** (`mute-site`, void on an overloaded machine; it passed on a quiet one). Two relays registered only when the epoch turned, 31 s after attaching.
A relay ignores a late briefing, and the portal gave up after three. That the run met this is inferred from its timing; a test shows the same pattern. The portal now goes on, ever more rarely.

**A phone's clock jumps ahead while the council is down and its relay is blocked** (`deadline-no-verdict`, P1, with four members and seven; **not fixed**). A jump looks like sleep, so the client
no longer knows which leases are live, and says "retry" until the council is back. That is the price of P2, but only a restart was listed. Everyone connected, many by the 40 s deadline.

**`quick-restarts`** counted 6 mistaken re-hops, and allows none. It has done so before, and was not traced.

Two first runs were void for reasons outside the shipped code. Varnia's operators could not read a copy from a later era (`two-eras`; fixed). In `disks-in-turn` a relay that joined at
time zero counted as a late founder, so the joining now begins at 2 s.

After the fixes, only the packages' tests and these were run again: `found-773356548`, `frozen-lines-small`, `lost-carrier-small`, `slow-line`, `false-time`, `hostile-gateway`,
`relays-crash`, `mute-site`, `trapped`, and `outsider`'s `cuts`, `keys` and `liars`.

## Are the changed tests as strict?

| test | judgement |
|---|---|
| `TestEpochsGoOnWithWrongClocks` | Yes. It only waits for the founding. It fails if members take their own wall clocks, or follow a jump at once |
| `TestCheck`, `TestTwoCuts…` | Yes, by reading. The first keeps every assertion; the second gained two |
| `TestTwoCrashes` | Yes. It fails without the mark in the log. Cutting logs in the middle of a block was another fault than the one it names |
| `TestTheWayOutOfASplit`, `TestAMinorityCannotDeclareARestore` | Yes; each fails when its rule is removed. No test has a second member learn of the rival roster first |
| the ledger's `listen` (9fc7295) | Stricter. Its test fails with the old rule, and `fork` asks 200 times as often |
| `outsider`'s "P1 no directory" and `noRosters` | Stricter: it used to go blind after a restore. No doctored record shows that the rule can fail |
| `TestDeafRelayIsAlive`, `…NamesTheHomeThatItLeaves` | The requirement was reversed on purpose ([222](222-what-broke-the-deadline.md)). Each fails when the new rule is removed |
| `TestMovesSlowDown`, `TestAHomeLeavesItsOperator…`, the default carrier's | They follow changed rules, and are as exact, by reading. No end-to-end test now covers an operator's cap |
| `TestAllButOneLoseTheirDisks` | **It asks for less.** Three blank members used to recover from the fourth. Now they wait for a declared restore, which is safer and slower |
