# 2240: one new set of rules, and revision 4

**Problem.** Several fixes change what a block does. A ledger is a snapshot and the blocks after it, so the rules of ec0de8b0 and bb53a529 must stay for replays. One flag, `earlier`, could tell only two sets apart.

**Choice.** `seating.Rules` numbers them, and the number is the snapshot's format. The change begins as in [1201](bugs/1201-a-standby-succeeded-in-its-own-home.md), with a second mark. A network whose first roster has `min_revision` 4 begins under the new rules, since no older member can run there. So a new network no longer spends its first blocks, or 70 minutes if a founder is late, under rules with known faults.

| not built | why |
|---|---|
| Pass through bb53a529's rules on the way from ec0de8b0's | It was the first draft. That step must be decided exactly as bb53a529 decides it, and so with bug [2002](bugs/2002-a-leap-of-time-left-a-member-behind.md). Members now list only the newest mark, and the middle step happens only where bb53a529 took it |
| A second `hopscotch-replay`, built from bb53a529 | One more program to ship, for a few tests of a number |
| Switch by the amendment that raises `min_revision` | The fixes would wait for the operators, and a change of rules would become reversible by a later amendment |
| The council raises `min_revision` by itself | It would displace an amendment that operators were passing, and outdate their network files unasked |

**Old clients.** Only a roster can tell a program that it is too old. Until the operators pass one, each upgraded member turns away the vouchers of revision 3 with a hint, which their users see as "busy or down". So `/healthz` asks for the amendment after an hour. Check-ins are still served, so nobody's home is forgotten meanwhile.

**What the first test found.** A trace of random blocks was taken from bb53a529, and no walk matched it. The [spare seat](1407-successors-after-a-restore.md) had since added two fields to the snapshot under the same format, so no ledger or backup of bb53a529 would have opened, and the fix for 2002 had changed in which block its rules begin. No release had either.
The spare seat only softened the loss of a restore, and cost 1% of homes their grants in an outage (half of bug 1430), so it was removed and not numbered.

**Tests.** `TestBlocksOfTheMendedRulesAreReplayedAlike` holds four such traces. `TestAProgramOfRevision3IsToldToUpdateAndSpendsNothing` and `TestABackupOfRevision3IsRestored` run the real programs of both releases.
