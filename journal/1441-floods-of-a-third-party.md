# 1441: floods of a third party

**Found** by an independent model's reading of the journal and the guides. One puzzle lets a client send a third party 100 datagrams a second from a relay behind NAT, and more through a portal.

**Cause.** Limits are for each relay or session, and not for each target.

**Open.** No fix was tried. A limit for each target would let anyone use up a neighbour's. Only the relay was tested.

**Test.** `TestCallsCannotFloodAThirdParty`, which is marked.
