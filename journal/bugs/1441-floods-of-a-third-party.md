# 1441: floods of a third party

**Found** by an independent model's reading of the journal and the guides. One puzzle lets a client send a third party 100 datagrams a second from a relay behind NAT, and more through a portal.

**Cause.** Limits are for each relay or session, and not for each target.

**Fix,** in part. A relay sends an address 96 datagrams at once and then 5 a second, until a flight comes from it. So a braid, which needs a hole for each strand, is not slowed.

**Cost.** A member of the home who knows a neighbour's address can use up that one's holes more cheaply than all of them (bug 420).

**Left open then.** A flood that is spread over a network's addresses, and any through a portal. A limit for each network would let a member shut out a provider's customers, and one for each target at a portal would let anyone shut off a public resolver.

A count for each /24 was built and undone. The marked test passed, but 500 of 500 datagrams still reached a /16. And 96 calls that named one address shut out its neighbour, whose address the caller need not know.

Having the gateway vouch for the address in a call was reasoned too, for this and for bug 420. But calls that come by DNS or a cache, or whose UDP leaves from another address, must still be taken, and a flood would use those. Both bugs need a count for each identity that names nobody: anonymous tokens, which clients, council and relays would all have to learn.

**Tests.** `TestCallsCannotFloodAThirdParty`, `TestAnAddressThatAnswersGetsEveryHole`.

**Second fix.** Calls are counted by a pass, and unanswered attempts at the exit by relay: see [5560](../5560-counting-calls-by-a-pass.md). `TestCallsCannotFloodAThirdPartysNetwork` now passes.
