# 544: A portal's "wait" was taken for a block

**How it showed.** In `overload-full-portal` one portal restarts, its relays move to the other, and that one is full. Nothing is blocked, yet 303 people paid to leave sound relays, and the homes that a quarter left were retired.

**The cause.** A portal that refused clients still called their relay responsive, so the council answered Blocked, and at 40 s the client moved. Nothing took relays back to the empty portal either.

**The fix.** The client cannot believe "wait", since a hostile relay can say it, or can make its portal say it by filling its own share. So the word goes round the relay:

- The portal tells the council whose clients it is turning away, but only while a third of its other relays are [pressed](../docs/protocol-relay.md#an-overloaded-portal) too. A member then answers Stalled and spends nothing.
  Clients already begin their deadline again on that answer if the relay proves its key, so old ones gain too. Nobody moves, so nothing counts against the home.
- A client that is evicted just after its deadline asks the council before it moves.
- A member that hears no portal answers Stalled without waiting for the ledger to say so, which a slow council may never do.
- An overloaded portal asks the relays that it refuses to try a sibling, a few at a time. A sibling that is overloaded too declines.

**The tests.** `TestBugAFullPortalTellsTheCouncil`, `TestBugRelaysLeaveAFullPortalForOneWithRoom`, `TestBugAnOverloadedPortalsWaitCostsNoVoucher` and the transcript `5-portal-overloaded`.
`TestARelayThatFillsItsPortalKeepsNobodyWaiting` is the attack, and `overload-late-then-stalled` has a late council and paused portals, in which nobody moved. One run of the trial each:

| | mistaken moves | the crowd's p50 and p99 | `recovery` violated |
|---|---|---|---|
| before | 303 | 31 s, 62 s | 9 |
| after | 0 | 0.5 s, 28 s | 0 |

**The cost.** A field is appended to each of `Report`, `Status` and `Attach`. The ledger's rules are unchanged. Someone whose relay is really blocked waits 40 s and not 2 s, if an overloaded portal is refusing that relay's other clients.
A relay that moves breaks its clients' connections, which resume, and it shows itself at a sibling's enroller, as in any failover.

**What remains.** A censor that keeps a third of a portal's relays at their limit keeps the refused ones' users from moving, for as long as it does so. If no member answers in the last 20 s of the deadline, the client still moves:
that looks the same as a hostile relay's "wait" while the council is kept from it. So do the users of a relay that is at its own cap.

**Attacked.** Two relays at an otherwise empty portal are each other's witnesses: [bug 121](621-two-relays-at-an-empty-portal.md). The threshold also misses a portal that is truly full, if under a third of its relays carry most of
its users (`TestBugAFullPortalWithFewBusyRelaysTellsNobody`). Asking every refused relay to move would mend that where a sibling has room, but then a client that fills the portal could break its relay's connections every minute.
That test, and `TestBugAWaitThatNoMemberConfirmsCostsAVoucher` for the two cases above, are expected failures.
