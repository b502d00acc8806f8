# 5453: a second reading of the fixes' tests, closed bugs and limits

A model that wrote none of it compared e9b3ae16 with da5fb613. "Run" means once, on the fake clock, with a change to the test that is not committed. The rest is by reading.

## Looser without reason, or wrongly closed

| what | what changed | evidence | smallest repair |
|---|---|---|---|
| 1414, `TestTwoLyingSTUNServersLearnNoRelay` | It lost its mark and gained a third server | **With its two, it still fails** (run). A stored list of two only gets a warning. With five listed, two liars and one honest answer also give the liars' *port* (run, on `agreed`). By reading, liars with a host behind the client's own NAT then learn the relay | A row, and the old test with its mark. Ask three for the port too, or list that |
| The four STUN servers of the test bed and the audit | They were three, until the fix of 1414 failed `TestARelayBehindNATIsReachedWithoutTheCouncil` and `TestAuditBehindNAT` | The tests were right. On the three that the guide advised, the loss of one now keeps each launch from its relay, and a block of one costs a voucher. The changelog says so, and no row does | Keep a case of three, marked, with a row |
| 1420, `TestAStartWithWrongClocksGivesNoWrongTime` | The test is the same, but the fix's ratio was chosen to pass it | It waits 11 minutes. **With 13 it fails:** the council keeps a time that is 1,000 hours ahead (run). It used to hold for good | Bound the step that needs no operator. Or mark the longer case, with a row |
| 4393 | The row left with no change of code | Another scenario passed once, and the old code was not run on it. So nothing shows that it can fail | The row |
| 1456 | The row left | A gateway still marks a newcomer until its first bulletin, and a few clients while the council is down or a portal helps. Only the threat model says so | A narrower row |
| 1413 | The row left | A past threshold signs vouchers that are good for 32 days. Tags do not compare across a change, which brings 4387 back then. P1 has a new exception, for someone who was offline during the change, that is neither a row nor a limit | A narrower row, and one for P1 |
| 1441 | The row left | One puzzle still sends strangers 2,048 datagrams and then 11 a second, and 100 a second through a portal. The test demands those bounds | A row with those figures |
| 4431, 3493 | The rows left | A flood that makes a portal stall still sends people elsewhere, and one of 4 minutes still gathers the open homes | One narrower row |
| 4385 | The row left | Only ports 9720 to 9724 are closed. Metrics at any other are as open as before | A narrower row |
| 4398 | It left the row of 4396 | Its journal says that an idle share now lasts 15 minutes, and not 5. The test has no tunnel, so it lacks the pings that cause that | A row, or a test with a tunnel |
| 5680 | Its journal leaves a case in which two vouchers are spent | It has no row | A row |
| 1446 | The row stays, among the waits | At 4 s the fix has 6 of 6 pay, where 2 did. That is a wasted voucher | Move it to the wrong answers |

4651 has a test of its cause, but no run of `dead-portal-split` since the fix is recorded.

## Limits

| entry | verdict | why |
|---|---|---|
| 1418, no longer bounded by three days | **not a limit as widened** | The design of e9b3ae16 told these runs apart, by asking the operators, whom [5146](5146-a-second-reading-of-the-speed-work.md#limits) counts as a party. Clocks that are a year fast for two hours now take a century to give back. Its test has two days. A voucher does outlast 100 (run) |
| 5036 | **a limit only for a client that can reach nobody who has the time** | The argument assumes that, and the entry does not. One that reaches a gateway could ask before it dials. A clock that has jumped was safe until the fix of 4732, so that part is a leak that was chosen over a wait |
| 1412, a slow tunnel, or no majority through three | **not a limit as widened** | It is the price of 4201's and 4603's 30 s, and a hostile portal can make the tunnel slow. Refusing the lookup shows nobody's address. Its test is unchanged, so neither clause has one |
| 2221, receipts | **not a limit as worded** | It now admits that a receipt tells the runs apart. So it would for a larger council, and for someone whose relay has gone, who could wait for a successor. Those identities are lost by a choice, while the known issues say that no loss is known |
| 47, the 45 s | holds, as far as the rest of it does | Clients may still reach that relay, but a censor can say what they do. No test shows the harm: one shows that 40 s cost nothing |
| 147 and 148 | holds | It is what 5146 asked for |

## Looser, as a stated change requires

| test | what changed | what is still missing |
|---|---|---|
| the two of a border that stops TLS; `TestALookThatIsRuledOutIsNeverSold` | No relay is demanded, since 5402 is undone | Both end before doubt does. Nothing bounds the payments after 5 minutes in that world |
| `TestNoFlightIsDatedAhead…` | A span of a minute, where it had an hour | See 5036 |
| `TestAMinorityOfWallClocksNeed…`, unchanged | Its second case holds for only 15 minutes (run: it then has the right time) | |
| three tests of certificates | A fast date is refused, as the threat model says | |
| `TestOnlyAQuorumOfSTUN…` | Cases of three servers became cases of four | See above |
| `TestOneMemberCannotUseUpItsHomesHoles` | The neighbour shows a pass. The flood is harder | |
| restores from `log-copy`, seeded and not | They vouch. The seeded one still checks each origin that is called whole | |
| links and private links; the tests of updates | The council first countersigns, or names the release | The stand-in servers of `updatetest` are `Unbound`, so only the tests of naming meet that rule |
| the two of strain | They run under revision 4 | |
| the second client's Stay and claim | Any bytes may follow | It could demand a receipt or nothing |
| `red-restore` | An answer that was too long counts as taken. That is stricter for refusals, and looser for its control | |
| `long_penalty.txt` | 1.1 s later | |

## As strict, or stricter

| test | why |
|---|---|
| 4350's and 4600's, rewritten | The first now reopens the app, and the second no longer waits a minute. Both old forms pass unmarked (run) |
| 1403's | The old one gave the queue no word that a caller had gone. The new one has its load, and allows no waste |
| the tests of 1406, 1413, 1420, 1441, 1456, 1702, 1960, 3493, 4373, 4704, 4732, 5141 and 463, now unmarked | Each demands what it did, or more. 1413's asks it of the first epoch with no grants |
| 440, 1409, 1431, 1446, 2423, 3522 | The old case passes, or keeps a mark as 2041. A harder one is marked |
| `check/waste.go` | It leaves out only relays that were seated after the end |
| the random worlds; the tests that moved from the timed suite to the gate | The same seeds and demands |
| `amend`, `awaitListening`, the neighbour in `keys.go`, the ledger's log, the portal's stand-in council, the block log's root, strangers' handshakes, `TestALineThatLosesUDPIsNotTrappedBehindNAT` | They set the same scene in another way |
| since 259a0610: `outsider/restores.go`, `moving.go`, `wire.go` | A new scenario that excuses nothing, a name, and the revision |
| since 259a0610: `check/payments_test.go` | The change of promise that [5142](5142-a-second-reading-of-the-tests.md) lists, and a new violation on `tcp` |

## Not done

No real processes were run, and no flaw was planted. New test files were read only where they replace an old test. The fixes' own code was mostly not read: the verdicts on rows rest on their tests and journals. The list of promises, and what left the row of 4426, were not checked.
