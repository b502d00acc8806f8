# 589: A client that has restarted with a wrong date completes no lookup without the council or a portal

**Open.** It is what remains of [538](538-a-lookup-without-a-trusted-time.md). The run looks the same as one in which the date is right, and the replicas and the gateway replay the past, so to
answer would widen [bug 88](588-behind-and-eclipsed.md). The client refuses with a hint, and still dials the relays that it found.

**Test.** `TestBugARestartedClientWithAWrongDateCompletesNoLookupUnaided`, which is expected to fail.
