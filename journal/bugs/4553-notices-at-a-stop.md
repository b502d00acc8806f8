# 4553: a portal's clean stop dropped its newest notices

**Found by** a model that reviewed the code: 15 portals of 36 lost 2,800 notices of 14,000.

**Cause.** The loop that saves them could see the stop before the last signal. The deposits' loop had that right.

**Fix.** Both use `host.KeepSaved`.

**Test.** `TestACleanStopKeepsTheNewestNotices`.
