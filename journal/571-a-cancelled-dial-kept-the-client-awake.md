# 571: A cancelled dial kept the client awake

**How it showed.** After some dials whose contexts had ended, the client never became dormant.

**Cause.** yamux registers a stream before it looks at the context, and does not remove it if that has ended.

**Fix.** yamux is given no context. A session opens one stream at a time, in a goroutine, which resets the stream if its caller has gone.

**Tests.** `TestBugACancelledDialKeepsTheClientAwakeForEver`, `TestNothingWaitsForAFullQueue`.

**Cost.** One short goroutine for each dial.
