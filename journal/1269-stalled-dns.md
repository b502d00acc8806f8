# 1269: Stalled DNS

An independent model's test of the client found it. Under `--tun`, 32 unanswered queries stop all of the machine's DNS.

**Open.** Each holds one of 32 places for up to 15 s. No fix was tried.

**Test.** `TestUnansweredQueriesHoldUpNoOthers`.
