# 1269: Stalled DNS

An independent model's test of the client found it. Under `--tun`, 32 unanswered queries stop all of the machine's DNS.

**Cause.** Each held one of 32 places for up to 15 s.

**Fix.** After half a second a query gives up its place, but keeps its stream. Of those, the oldest ends once there are over 96. Ending a query as soon as its place is wanted would starve a slow line.

That left a second cause, which the original script still showed: one flow to a silent address used up the portal's 100 unanswered datagrams a second, so that 248 of 500 lookups were answered. Half of that allowance is now kept for the first datagram of each stream. The total is unchanged.

**Cost.** DNS may hold 128 of the client's 256 streams. Over 64 unanswered queries a second still make others wait.

**Test.** `TestUnansweredQueriesHoldUpNoOthers`, `TestAOneWayFlowStarvesNoQueries`. `TestAFloodOfUnansweredQueriesDelaysNoOther` is marked, and shows what remains.
