# 707: A gateway that stays down runs the directories down (open)

**How it showed.** While one listed gateway is down, or withholds its word, the council issues no directory beyond the next epoch's. After three days of that, lookups and grants outlast a stopped council by 6 to 12 hours, and not 72.

**Found by** the second fixer of [bug 110](610-a-directory-without-a-draft.md), as the price of that fix.

**Cause.** A directory that some gateway lacks is signed only once it is needed.

**Test.** `TestBugADeadGatewayRunsTheDirectoriesDown`.

**What remains.** It is open. Every member's `/healthz` names the gateway ten minutes after the first directory is held up, and `DirectoriesRunningOut` fires about a day and a half later. Once it is started or removed, all are issued.

The two bugs trade against each other. In one run the other gateway is dead and the council will stop tomorrow, so it should sign now. In the other that one is honest and cut off, the rest lie, and the council will be lost, so it must not.
Members hear the same. Two directories for an epoch are a wrong answer, and this is a refusal, so this one is kept. Directories that a restore could work out for itself, by keeping the last list of nodes that every gateway has, might escape the trade. That changes how blocks are applied, and was not tried.
