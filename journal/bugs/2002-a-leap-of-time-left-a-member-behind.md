# 2002: a leap of time left a running member behind

**Found by** an independent model's test of the operator's tools, on real processes. No release has it.

**How it showed.** With three members of four upgraded, a restore from a backup 63 minutes old cut off the fourth, which was running. So could an hour's stall.

**Cause.** A member counted as absent if its last report was an hour old by the ledger's time. The first block after a leap then changed the rules, unless it had that member's report.

**Fix.** A threshold of members must also say that they have seen blocks decided without it for ten minutes more. Each counts that for itself, since the state can have no field that earlier members lack.

**Cost.** With a member down, the mended rules begin ten minutes later. A restart begins a member's count again.

**Test.** `TestTheRulesChangeOnlyOnceThatStopsNobody`. It used to take one leap for an hour's absence.
