# 1414: two lying STUN servers

**Found** by an independent model's reading of the journal and the guides. Two STUN servers that lie together learn any relay behind NAT that a client dials.

**Cause.** Two that agree are believed.

**Open.** No fix was tried. The client would need its own proof of its address. The case of a gateway with an identity was not tested.

**Test.** `TestTwoLyingSTUNServersLearnNoRelay`, which is marked.
