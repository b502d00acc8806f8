# 2250: a restored council's time can come up in steps

**Found by** asking what [short seats](../1434-homes-out-of-seats.md#the-fix-short-seats) need of a restore that loses blocks.

**Cause.** Such a restore trusted the council's time to jump from the backup's to the present, which ends every seat whose grants have run out. But the state stays at the backup's time until a majority have reported, and for a moment one member's report can set it anywhere between. Three things followed.

1. A seat was renewed at a time that was long past, though the lost history had given it again. This needed no liar: the restore itself put a standby back in service, and renewed its seat.
2. Each step counted as an epoch of the wait for the lost grants to run out, so homes gave seats too soon. The test of two histories found this once it took steps. We had not thought of it.
3. A seat that is granted in full is renewed at each step, even if the backup is older than its grants.

**Fix, for the first two.** `Restored` is told the epoch that the lost history reached, from the date of the restore and the published directories. Seats whose grants ended before it are lost at once, and no seat is given until a full grant's life after it.
That epoch counts for at most a full grant's life beyond the backup's. Without that bound, one operator's wrong date would take every home's relay. With it, a wrong date costs the short seats, and three more days without successors.

**The third** lies beyond that bound. It needs a backup over three days old, no logs, a member that lies about the time, and the backup's relay alive again. And a backup from before revision 4 was restored by its own rules, which have all three (4367).

**Fix, for the third, under revision 5's rules.** A restore that loses blocks forgets the members' clocks. The time then stays at the backup's until a threshold have reported, and goes in one step to the middle of those, which lies between two honest ones. So no epoch in between renews anything. It costs one saved flag, and the first step waits for a threshold and not a majority, which blocks need anyway. `TestALiarCannotLeadARestoredTimeUpInSteps` fails without it; it was not shown on real processes.

**Fix, for earlier backups.** We had thought that the restore's roster would have to name its rules. The origin can: whoever makes one that may lack something upgrades its state first, and the others check that, since they make it again. An era that an earlier program declared keeps its own rules, as its blocks must.
Raising the roster's least revision was considered, and would have shut out clients of revision 4. The cost is that a member with an earlier program cannot join the new era until it is updated. Nor is an origin that such a program made accepted.

**Tests.** `TestNorIfTheRestoredCouncilsTimeComesUpInSteps` and `TestARestoreRenewsNoStandbysSeatThatMayHaveBeenGivenAgain`. `TestALiarCannotLeadARestoredTimeUpInSteps` now begins under three sets of rules, and `TestABackupThatTheLastReleaseDamagedOpens` checks the origin of a real old backup. They replace a marked test of seating alone, which stepped the time itself, as no council now does.
