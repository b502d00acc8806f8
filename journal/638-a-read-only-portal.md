# 638: A read-only portal reports no dead relay (open)

**How it shows.** A portal that cannot remove a dead relay's grants from its disk does not report the relay. Its health check says so, but the relay
is not replaced, and its users spend a voucher. This is the rest of bug 62.

**The cause.** A portal that restarts while the council is down seats relays from its cache. A relay that it had reported could then register beside
its successor.

**What was considered,** though not built. Reporting anyway trades a voucher for a wrong answer. Distrusting a cache that cannot be written does not
help, since the usual cure for such a disk is a restart after which it can. Never using the cache without the council removes a promise. A sound fix
needs the report to be remembered elsewhere, or the portal to hand its relays to a sibling.

**The test.** `TestBugAReadOnlyPortalReportsNoDeadRelay`, with `TestAPortalWithASoundDiskReportsADeadRelay` as its control.
