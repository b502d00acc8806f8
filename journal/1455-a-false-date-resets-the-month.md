# 1455: a false date resets the month

**Found** by an independent model's reading of the journal and the guides. A relay can exceed its monthly cap if a portal lies about the date, or its disk fails.

**Cause.** The date is one portal's word, and the count is on one disk.

**Fix,** of the date. The machine's own clock may show any date, but it measures time. The relay notes when the month ends by that clock, and keeps its count until both say so. Later ends are at least 28 days apart, whatever it is told. A date that the council signs would need a new message, and none would come while the council is down.

**Cost.** A clock that stands still while the machine is off, and is never set, prolongs a rest by as much. One that goes back is no witness for that month. A portal can still make a new relay's first month a short one.

**Open.** A count that the disk has lost. To refuse to start would take a relay from its users for a full disk, and would not help an empty one. The portals would have to hold the count, and pass it on at each failover. That was not built.

**Tests.** `TestAPortalsFalseDateErasesNoCount`, `TestAClockThatStartsAfreshAtEachBootEndsNoMonthLate`. `TestARelayWhoseDiskFailsKeepsToItsCap` is marked.
