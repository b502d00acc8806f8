# 791: Bug 291, without the council, waits on a slow line still pass 30 s (open)

**How it shows.** The council is out of reach, and the round trip is 0.8 s. Four nodes restart, and again 20 s later. Clients that looped on `lookup` found the relay up to 40 s after the last restart (B1). With round trips of 1.5 s and three nodes paused, one lookup can take over 30 s by itself.

**Found by** a tester of the fixes of bugs [252](752-a-slow-line-and-the-hold.md) and 263.

**Cause.** Each lookup spends 12 to 16 s on asking the council and then a portal for the time. One that outwaits a hold gives up after 28 s, and the next begins again.

**Not tried.** A longer wait would only move the edge, and no limit at all would let hostile replicas hold a caller for good. Asking the council, the portal and the replicas side by side might fit. Those waits guard against expired entries, which matters more.

**Test.** `TestBugASlowLineAndTwoHolds`, expected to fail.
