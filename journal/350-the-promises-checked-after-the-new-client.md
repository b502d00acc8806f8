# The promises, checked after the new client

**Result.** At f55731a no valid run broke a promise, **but the check is not complete**: five large trials were not run, and `floods` was void twice. Four faults were
found in the tests themselves, and are mended. The checks were made by someone who wrote none of the code.

| at f55731a | |
|---|---|
| `varnia promises`, with twenty fresh schedules | 124 of 131 passed, and all 18 broken builds were caught. `floods` and `control-no-catch-up` were void |
| the four new schedules among them | passed with four members and with seven. Online people's p99 was 5 to 9 s, with at most 2 mistaken re-hops |
| `outsider` | all 29 passed; `faults` only once its record was judged again, with the doctor mended |
| **not run** | `cheap-attacks`, `rough-crowd`, `poisoned`, `mute-site`, `slow-council`. The last passed once beside other work, which is not counted |

Most ran two or three at once on machines of eight cores. Not tried: other trials with seven members, real power loss, and any live run of a later commit. What remains, on 16 quiet cores:

    go run ./cmd/varnia promises --out out --random 0 --only '^(floods|cheap-attacks|rough-crowd|poisoned|mute-site|slow-council)$'

## What is promised, and what checks it

| promise | checked by |
|---|---|
| P1 to P8 (k is now 5), identities, recovery | Varnia's checker, from the record of each run, and the second client's |
| old and empty disks, restores, a minority of wrong clocks | the cases in [270](270-the-promises-checked-again.md), and now `portal-disks` and `wrong-clocks-online` |
| a relay stays registered if its portal restarts with no council (the third relay's exception is gone) | `portal-disks`, `lastseat` |
| no voucher is spent on a relay that was only away | `offers`, `blips`, `quick-restarts`, `portals-stall`, `slow-council` |
| people who are online get back, and no byte is wrong | `online`, and now `online-under-faults` and `hostile-member-online` |
| the minute; the client always gets back on line | the machine's simulation (20,000 seeds passed), `trapped`, `cuts`. **The checker has no rule for it** |

Two promises are weaker than at edd669b, and say so: k went from 3 to 5, and a relay now keeps a client with one answering connection in every 40 s.

## Failures

**`floods` was void twice**, on six cores of which one was busy: the flood at the gateways skipped or delayed 5.03% of its messages, and then 36%. Neither run had a violation.
The first was blamed on a compiler beside it; the second had none. The cause is not traced.

**The three `hostile-nodes` trials were first void**, at a load of 300 on ten cores, with asks 8 to 16 s late. Each passed alone on a machine. The void runs had many
stalls and unregistered relays, which were put down to the load, and 14 relays returned after their leases (P2). All eight for which proofs were kept came from the council's answer. The
new client's recorder dated those when it logged them; at edd669b it was before they were judged. In three of the eight the history shows the answer in hand 1 to 4 s before the lease ended,
and logged 4 to 6 s later. For the rest that is inferred. `Answer.Judged` now gives the date, with a test that failed first.

**`outsider`'s `faults` panicked** while doctoring its record, which had no violation. The edit for P3 needed six homes in the first epoch, and there were two. It now hands one identity six relays
at one moment, and all 12 doctored records are caught. The panic ended three scenarios beside it, which were begun again.

**`control-no-catch-up` was void**, with 17 complete lookups where 20 are needed. It has a majority for only 4 s of its 25, and had 21 at df5ca38. It now runs 10 s longer, with the same faults
and seed: 96 checks, and the broken build violates P1 72 times.

Nobody else has yet reviewed these three changes, or that to "seven tried" below.

## Are the changed tests as strict?

No limit in `terms.toml` was loosened, and no old scenario changed. A * marks what no author had declared. "Yes" is by reading, unless it says more.

| test | judgement |
|---|---|
| `TestFollowedPeopleGetAway` | **No:** its 92% became 84.5% because the system got worse. f55731a mends the system and restores the limit |
| `outsider`'s "seven tried" * | **Wrong:** seven are legal with five seats. It now sends eleven |
| `outsider`'s rules for offers, `withdraw`, `offerAfterADeparture` * | They follow the new rule for paying, and drop the excuses for departures. Doubtful complaints and withdrawal no longer exist. `restore` has three doctored records, not four |
| `sound_relays_retired` * | **Narrower.** No relay is retired now, so it counts sound founding relays that end in reserve. A deserted successor is not counted. Left so |
| `restore-last-seats` * | **Weaker:** it reaches the third seat of five. `lastseat` covers the fifth across a restore |
| `councilsim`'s three deleted flaws | Their mechanism is gone, but so is the only standing proof that the rule "a seat has one relay" can fail. Freeing a seat when its relay goes, or an epoch early, each made it fail |
| `sixth-seat`, three other edited builds *, `hostile-member` * | Yes: the four are caught. The hostile member does not lie in a poll's `Asked` or `All`; a unit test lies in `All` |
| the seeker's `entrant_test.go`, `TestFreeze`, `TestTheFirstRelayToFreeze…` * | Replaced by transcripts and the simulation, which cover more. The simulation excuses any wait that the client explains after it has paid, so it missed a dead relay on a frozen line; a transcript now has that |
| `TestACopyOfAComplaint…`, `TestAComplaintSpends…`, tests of lanes, prices, retirement and release * | Replaced by tests of the new rules, or gone with their mechanism |
| the tunnel's tests of silence, `TestWhichClocksGetThrough` | They follow changed rules. A silent connection is late after a second, and lost only after 45; a wrong clock takes three dials, not one |
| `TestNoMemberIsBelievedOrAwaited`, "restart damaged", `TestPromises`, the operators' shares | Stricter |
