# 807: Bug 307, relays stay with a portal whose egress is dead (open)

**How it shows.** Every packet from a portal's egress is dropped, as when a provider null-routes it. Its enroller and ingress still work, and its sibling is well. For the 200 s watched, its relay stayed and dropped out of lookups (D14).
The relay's three users got no page, while `status` said "Connected" (D17). The portal was unhealthy and the relay said `unlisted`, as they should. With packets to the sibling let through, all were back after 55 s, and nobody paid.
Relays also stay if the portal reaches web sites but no other server. Those who are connected then keep working.

**Found by** a tester of the fixes of bugs [282](782-a-shut-port.md) and [285](785-relays-stay-with-a-cut-off-portal.md).

**Cause.** A portal that is cut off sends its relays away only if a sibling says that it has room. It asks from the same egress, and a sibling that does not answer has none. A relay never tries a sibling unasked while its uplink works.

**Left to try.** After about a minute cut off with no sibling answering, ask the relays to try one anyway. They attach with `if_spare`, and a sibling that is cut off too answers Busy.
So an outage that both see should still move none, except to an older sibling, or as it ends. Meanwhile an operator can stop the portal, so that its relays fail over.

**Tests.** `TestBugRelaysStayWithAPortalWhoseEgressIsDead`. Its control is `TestRelaysLeaveAPortalThatReachesOnlyItsSibling`.
