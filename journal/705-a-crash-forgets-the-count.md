# 705: A crash forgets part of a relay's monthly count (narrowed)

**How it showed.** In `TestAuditCaps` a relay sent 40.33 MB under a cap of 40 (D47). Its log shows that it rested, was killed six seconds later, served again, and rested again.

**Found by** the outside check.

**Cause.** The count is saved once a minute and at a clean stop. A crash forgets what was sent since.

**Fix, in part.** A relay saves the count as it begins to rest, so no later crash ends the rest. `TestBugACrashEndsARelaysRest`. It costs one write.

**What remains,** as `TestBugCrashesForgetTheMonthsCount` shows. Each crash while it serves still adds up to a minute of traffic to the month: 300 MB at the default rate. A relay that never lives for a minute counts nothing.

**Left to try.** Save the count ahead of use, in small steps. Each crash would then waste a step of the cap, and using the cap up reveals a successor ([549](549-handshakes-and-the-month.md)). A relay whose disk is full would have to stop, or go over.
