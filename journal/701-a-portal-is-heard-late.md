# 701: A dead relay costs a voucher if its portal is heard a moment late (open)

**How it shows.** Both portals were cut off from the council for 35 s, in which a relay died. One was heard again 0.3 s before the other, and a client complained in between. It paid to move 2 s later, though both portals were then back and relays were in reserve (D18).
`TestAuditLateReports` found it.

**Found by** the outside check.

**Cause,** by reading. Once any portal is heard, members answer Unheard for a silent portal's relays, and a client that is told so moves. Nothing puts that move off when the portal returns.

**Left to try.** No fix has been tried. Members could go on answering Stalled for a few seconds after the first portal returns, or put off moves from a portal that has only just returned, as in [bug 122](622-a-death-that-no-sibling-confirms.md).

**The test.** `TestBugADeadRelayCostsAVoucherAsItsPortalReturns`, in `outsider`. It depends on timing, so a pass proves nothing.
Until this is fixed, `TestAuditLateReports` counts every voucher that a dead relay costs under this number, so it would not fail for another cause.
