# 4600 and 4602: Grants were dropped though nobody could replace the relay

**Found by** a model that tested lookups under faults, on real processes.

**How it showed.** With the council down, a relay that was restarted cleanly was not listed until the council returned. One that was killed was. With members that ran and could not decide, a relay that lost its line for 45 s was not listed either.

**Cause.** A portal dropped a relay's grants at the verdict or the withdrawal, and only the council can give them back. It also had two ideas of the council: its rounds went by bare pings, and all else by polls.

**Fix.** One function says whether the council is there: t members answer polls, and t answer a ping now. Rounds use it, so there is no verdict without it. Grants are dropped, notices given and the loss reported in one step, and only within a second of such an answer. A withdrawal in an outage waits, and is reported when the council is back unless the relay is too. A verdict that the outage overtook must be given again.

**Cost.** A withdrawal waits for one round trip to the members. A verdict has just had that.

**What no design avoids.** The grants must go before the report, since the council may act on it unseen. If it stops in that moment, the relay is unlisted until it is back. For members that are killed or cut off the moment is a second at most. Members that only lose one another take up to 10 s to say so.

**Tests.** `internal/testbed/unlisted_test.go`, with the members killed, cut off, and split. The first try at 4602 on the fake clock had passed only because it did not outlast the lease.
