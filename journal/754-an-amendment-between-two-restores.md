# 754: Bug 254, a client keeps an amendment from between two restores (open)

**How it showed.** A standalone server was restored, amended, lost, and restored from the same backup. Another amendment then raised the puzzle's price. A client that had the lost one solved puzzle after puzzle, and each was refused. Newcomers were served, and so was that client if no amendment had been lost.

**Found by** a tester of the fix of [bug 226](726-one-server-signs-a-rival-roster.md).

**Cause.** A client gives up its rosters only for a later era, or for another origin. But the gateway goes back with the council, so one backup gives the same origin each time. The client sees a rival within one history, which it refuses.

**Test.** `TestBugAClientKeepsAnAmendmentFromBetweenTwoRestores`, which is expected to fail.

**Why it is open.** No fix has been tried yet. A council of one could make each origin differ, or a client could take its lone member's rival of the same era. A new backup after each restore avoids it, as the guide says.
