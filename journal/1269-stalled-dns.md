# 1269: Stalled DNS

An independent model's test of the client found it. Under `--tun`, 32 unanswered queries stop all of the machine's DNS.

**Cause.** Each held one of 32 places for up to 15 s.

**Fix.** After half a second a query gives up its place, but keeps its stream. Of those, the oldest ends once there are over 96. Ending a query as soon as its place is wanted would starve a slow line.

**Cost.** DNS may hold 128 of the client's 256 streams. Over 64 unanswered queries a second still make others wait.

**Test.** `TestUnansweredQueriesHoldUpNoOthers`.
