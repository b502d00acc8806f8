# 803: Bug 303, a dead relay costs a voucher while its portal is unheard

**Open.**

**How it showed.** A portal was cut off from two members of four for 28 s, and one of its relays was killed 8 s into that. Four users of four paid to move 12 s later, 7 s before the cut healed (D18).

**Found by** the outside check, in `TestAuditMovesPutOff/portal-below-threshold`. Entries [701](701-a-portal-is-heard-late.md) and [790](790-unheard-and-left-at-once.md) admitted it, but it was not among the known issues.

**Cause.** Only its portal can report a relay gone. Members take a silent portal for lost, and a client that is told so moves after 10 s.

**No wait removes it.** A portal that returns after a minute looks until then like one that never will, and the users of that one must have left within the minute (D17).

**Left to try.** Waiting for the client's deadline of 40 s would spare shorter outages. Every user of a portal that is really lost would then wait about 30 s longer. No fix has been attempted.

**Test.** `TestBugADeathWhileAPortalIsUnheardCostsAVoucher`, which is expected to fail. `TestBugASilentPortalsRelayIsLeftAtOnce` is the same with an outage of 8 s, and passes.
