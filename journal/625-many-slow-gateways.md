# 625: Many slow or blocked gateways hold a request for over 30 s

**Open.** It is what remains of [535](535-no-gateway-holds-a-request.md). With an honest gateway last in the client's list, a lookup takes 51 s behind six that answer slowly,
and 52 s behind one with a slow handshake and six that are blocked. P1 allows 30 s. The answer is right when it comes.

**Cause.** A request tries four gateways at a time, since each learns the client's address. Another takes the place of one that has failed, or is added once all have held the request for 15 s.

**Not tried.** Asking all that remain after 15 s would meet the limit, but would show every gateway the address of each client on a very slow line.

**Tests.** `TestBugSixSlowGatewaysHoldALookup` and `TestBugOneSlowGatewayAndSixBlockedHoldALookup`, which are expected to fail.
