# 1412: Nothing bounds the gateways that see a client

**Found by.** A model's reading of what the journal and docs admit.

**Shown.** With the council down and no tunnel, 5 of 7 gateways saw the client's address.

**Still open.** A bound would let hostile guards cut the client off (bug 210). No fix was tried.

**Test.** `TestAnOutageOfTheCouncilShowsAClientToFewGateways`, marked.
