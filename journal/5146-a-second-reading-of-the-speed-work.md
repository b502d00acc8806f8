# 5146: a second reading of the speed work's tests, and of new limits

**What was done.** The three clauses that are not limits are open bugs again: 4364, 4368 and the new 5147. The three looser tests are as strict again, in the ways that the table asks. [5142](5142-a-second-reading-of-the-tests.md)'s test of a request's body has a successor, which fails if the body is kept.

A model that wrote none of it compared 80a0138d with 8d042435. Runs were on the fake clock, with schedules that are not committed.

## The fix of bug 5143

**Can a starved client pay for a passing fault on UDP?** Not while its meter says that it is starved. Each world has up to five faults of 3 to 5 s, amid spells of starvation that lose every datagram uncounted.

| worlds of 400 that pay, on `udp`; behind NAT | 8d042435 | now |
|---|---|---|
| no starvation | 0; 0 | 0; 0 |
| the meter tells at once | 0; 0 | 0; 0 |
| the same, and the process stands still | 0; 0 | 0; 0 |
| the meter tells up to 1 s after the losses begin | 1; 0 | 1; 0 |

In that one world a fault of 4.95 s ended, losses began 0.2 s later, and the client paid 0.7 s after that, before its meter spoke. This is as old as the meter, and limit 324 describes it. Drops are dated back by a second and starvation is not, but here that would not have helped.

**Is anyone newly held for minutes?** None was found. The relay is blocked, and spells of 0.5 or 2.5 s alternate with calm. Times are the worst of four worlds, on both carriers, with drops counted and not.

| calm between spells | 8d042435 | now |
|---|---|---|
| 0.5 s | 5 to 10 minutes | the same |
| 1 to 3 s | 5 minutes or a little more | from 8 s to as long as before, but see below |
| 4.5 s | 5 minutes | 7 to 14 s |
| 6 s | 11 to 207 s | 8 to 11 s |
| 7 to 15 s | 8 to 15 s | 7 to 12 s |

One case is worse. A process that stands still for 2.5 s in every 4.5, and counts drops, decides after up to 360 s, where it took 310. The cause was not traced.

## Fault tests

| test | verdict | why, or what restores it |
|---|---|---|
| liveness `TestAStarvedPortalTakesNoSilenceForEvidence` | looser; the promise changed, but more was lost than that needs | The meter now loses all time or none, in every test of the package. The protocol still has a rule for a portal that has lost a fifth, and allows for any loss. Add a case with `b.lost = step / 4`: no verdict in a silence under 5 s, and the longer times count only refusals and confirmed silences |
| state `TestHomesArePreparedForTheCrowd…`, deleted | looser, a little without reason | Revision 4's rules still run until an upgrade ends. That one member's count prepares nothing is now held only by a replay's hash. Keep that part, under those rules |
| state's twin walk | looser, a little without reason | It failed if no walk saved a prepared home. The replay that replaces it does save one (three times, counted), but does not demand it. Demand it |
| `aStarvedMachineIsBlocked`; `TestAStarvedClientPaysOnly…` | looser, as promised | A starved client may now leave a silent relay on TCP. Its 5 s are asserted, and UDP is as before |
| bundler `TestAStalledCouncil…` | looser, as promised | The protocol says 6 s |
| bundler `TestAProposerCannotPassOff…` | looser, as promised | The threat model admits a false signature that its owner sent |
| blocklog `TestAFloodByOneMember…` | looser, as promised | The guide says that such a member is refused. The bound is tighter |
| `TestABackupThatIsOlderThanTheLogs…` | an easier fault, as promised | It was marked as failing. Blocks now go as a witness drops them, and not by hand |
| seating's trials by age, and prepared homes; the council's test of those, deleted; lifelines' steering | as the features changed | Seating's old cases still run under revision 4 |
| the client's world refuses a look that is ruled out | as strict | The wait now comes from a stand-in. Whole networks test the real rule |
| `TestARestoreAcrossAChangeOfMembers…` | as strict | The same assertions. It had deleted blocks and left their checkpoint |
| bundler's other three; ledger's `copyDisk`; reach's two; `outlastSTUN`; the blind wave; `TestAFullDiskCostsNoBlock`; `fillLedger` | as strict | |
| bug 2250's tests; the relay's stalls; `TestTheCouncilsAnswerEndsALapse`; the two of a busy gateway; reach's strict line; 5120's; lost data at a gateway | as strict, or stricter | The open part of 2426 now has no marked test |

## Limits

| entry | verdict | why |
|---|---|---|
| 4424 | a limit | A public probe of the look would not part the runs, since a border can pass or block that too. The three vouchers and the 5 minutes are choices |
| 44, on STUN | **not a limit as worded** | Honest portals, gateways and nodes would hear STUN in one run and not in the other. Only this design asks members alone. The code also goes by who *remembers* STUN, so three lost disks of four are enough. It is a limit only if no honest server can reach STUN |
| 147 and 148, the 40 minutes | **not a limit as worded** | Three sound replicas were in reach, and were not told. Bug 4368's entry declines to tell them for its cost. It is a limit only if all that could be reached lose their disks |
| 90, on `log-copy` | **a limit only if the operator is no party** | The server goes on only once its operator has removed the link. So the operator can tell the runs apart, and `--vouch` already takes that word elsewhere. The lost blocks are limit 2221; calling the restore whole is avoidable, at the cost of asking each time |
| 2221, the spares of bug 4350 | a limit | Only the lost machine need have heard of the spending. Homes rightly stay an open bug |

The page says that each limit has a test of its harm. None was found for the three new clauses, or for 4424's last sentence.

## Not done

No real processes were run, and no real meter. The verdicts on tests and limits are by reading: no flaw was planted. Tests that are wholly new were mostly not read.
