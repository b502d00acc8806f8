# 1412: Nothing bounds the gateways that see a client

**Found by.** A model's reading of what the journal and docs admit.

**Shown.** With the council down and no tunnel, 5 of 7 gateways saw the client's address.

**Still open.** A bound would let hostile guards cut the client off: to the client, a council that is down looks like guards that withhold its answers. It is no limit, though. Guards could pass on other gateways' signed, fresh word that the council is down, and the client need not then visit those. That needs a new exchange between gateways, and was not built.

**Test.** `TestAnOutageOfTheCouncilShowsAClientToFewGateways`, marked.
