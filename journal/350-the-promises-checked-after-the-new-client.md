# The promises, checked after the new client

**Result.** RESULT

TABLE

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

FAILURES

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
