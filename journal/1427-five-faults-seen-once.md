# 1427: five faults that were each seen once

**Found by** trials, tests and CI.

## Explained

| fault | what it was |
|---|---|
| A void `restore` trial counted two lost identities (entry 955) | The loss of [1407](1407-successors-after-a-restore.md), with a late answer. Both were asked for 3 s before the disks were lost, and their answers came after the 2 s that the checker allows. **Brought on:** `scenarios/restore-late-answers.toml` holds answers in paused gateways across a restore. Four that were asked for 1.4 s before it came 5.2 s after, and all four were counted as lost. The checker now shows that answer beside the restore. It excuses no more than before. Since witnesses keep the blocks, that scenario loses none |
| Seven answers of an overloaded council gave a home without its registration (entry 1110) | `giveHome` answers so if `awaitRegistration` finds none in time. That is incomplete and not false: the client looks its home up. Reports now count `homes_given_without_a_relay`. That load, of 437,762 moves on seven machines, was not run again, so this rests on reading the code |
| A transfer ended before its sender had reported its length (entry 1003) | Every byte had come, so nothing was lost or wrong. That run's own checker allowed the report 20 ms, on overloaded cores. It was not kept, so this was not run again |

## Not explained

| fault | what was tried, and what would tell |
|---|---|
| A stopped client vanished with nothing in its log (entry 1100) | It was one of 188 runs of 47 tests, and did not come in 150 more runs of 30 of them. A failed test now says how its processes ended |
| No relay was listed for two minutes after a restore, in `TestADirectoryThatGatewaysHideFromARestoreGivesWay` ([1931](bugs/1931-ci-starved-its-own-timed-checks.md)) | See below. It was a wrong answer only if that lookup said "none", and not "retry". The test's failure quotes which |

## The relay that was not listed

The guess was that the backup had the client's seat as unused. The test copies a member as soon as a lookup works, and the ledger hears of that registration only in a later block.

The test was run once with members that never report a registration. It failed, and the client was told that its relay was not in service, until it paid to move. Lookups worked after that, which they did not in CI. So the mechanism is real, and is not shown to be what CI met. In one run of each of the three tests that take such a copy, on busy cores, the seat was already used.

**The product is unchanged.** To a restored council, a relay that registered just after the backup looks like one that died unseen and was replaced. To keep the second would show a home another relay while the one that it knows still works, against P5. It is now listed under [1407](1407-successors-after-a-restore.md), with the marked test `TestAHomeKeepsARelayThatRegisteredJustAfterTheBackup`.

**The tests' copy** is now taken only once it has the seat as used. What they assert is the same.

## Tried again, with revision 4

None came back, so all three stay unexplained. These are few runs, against faults that came once in hundreds.

| fault | try | result |
|---|---|---|
| the relay that was not listed | its test, with the whole network on one core, three times | passed, in 171 to 203 s |
| the client that vanished | the two tests that stop a client during a puzzle or an upload, once | passed. The guess that Linux killed it when the thread that had started it ended was checked too, by reading: the tests already kept such threads alive then |
| expired registrations | `smoke`, whose leases last 10 s, on one shared core | none in 235 checks of P2 |

## A hang-up does not explain the client

A tester saw Linux send SIGHUP to a process group that had a stopped member and became orphaned, and guessed that the vanished client had met the same. By reading, it had not. Tests start their clients in their own group, so the signal would have ended the test too, which lived to report the loss. Under `nohup` the client ignores it, as the test does.
The test of the relay that was not listed passed three more times, on two cores; a fourth run was cut short by its caller.
The margin that was proposed against expired registrations would [break P1](4841-no-slack-at-the-end-of-a-lease.md). No test can be marked for faults whose cause is unknown.
