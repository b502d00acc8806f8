# 588: A client whose clock is behind, in an eclipsed region, can be given an expired entry

**Open.** It is what remains of [509](509-a-lease-is-judged-last.md). It takes four hostile replicas, and a machine that is behind and cannot know it. If the machine has restarted, or its wall clock has
been put right, it also takes a hostile gateway, with the council and the portals kept away. [538](538-a-lookup-without-a-trusted-time.md) shows that the run looks the same as one in which P1 demands the entry.

**Test.** `TestBugAnEclipsedClientThatIsBehindIsGivenAnExpiredEntry`, which is expected to fail.
