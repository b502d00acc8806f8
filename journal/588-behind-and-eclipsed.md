# 588: A client whose clock is behind, in an eclipsed region, can be given an expired entry

**Open.** It is what remains of [509](509-a-lease-is-judged-last.md). It takes four hostile replicas, and a machine that is behind.

- If the machine was paused and cannot know it, or has restarted and a hostile portal has set its clock, it also takes one gateway that lies or has no time. For a lease that ended under a slack ago it takes none.
  With the council away, the run looks the same as one in which the time is right, another gateway lies, and P1 demands the entry. With the council up, to ask it the time in every lookup would tell them apart. That is not done,
  since every lookup would then load the council, and wait for it when it is down.
- If the machine has restarted, or its wall clock has been put right, it takes every gateway in the roster, with the council and the portals kept away. That is outside the threat model's assumptions, but was refused before
  [538](538-a-lookup-without-a-trusted-time.md), which shows that the run looks the same as one in which P1 demands the entry.

**Test.** `TestBugAnEclipsedClientThatIsBehindIsGivenAnExpiredEntry`, which is expected to fail.
