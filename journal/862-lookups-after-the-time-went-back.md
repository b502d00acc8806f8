# 862: Lookups are refused after the time was set back (open)

**How it showed.** The council's time jumped 13 hours, and the operators restored with `--set-time-back`. All seven nodes then said "catching up", and a user's lookups were refused for 10 to 11 minutes (B1, D3).
Pages still loaded, newcomers connected, and a private relay was found within seconds. After a jump within one epoch nothing was refused.

**Found by** a test of operators' procedures, on real processes.

**Cause.** While the time was ahead, the nodes took the present epoch for past, and dropped what they held of it. When it comes back no replica can vouch for another, as in [bug 100](600-restarted-replicas-with-no-relay.md), though none has restarted or lost a disk.
The relay's assurance does not end the wait. The lost history may have given a restored home another relay, so members first wait out a lease.

**This is open.** `TestBugLookupsAreRefusedAfterTheTimeWasSetBack` shows it on processes, and is marked. With a jump of one hour it passes. It is a wait, and no answer is wrong.

**Left to try.** Nodes could keep the epochs that a jump skips, as [gateways keep drafts](855-drafts-that-a-jump-outdated.md). That has not been tried.
