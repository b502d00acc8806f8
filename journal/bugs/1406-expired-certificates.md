# 1406: Expired certificates

**Found** by an independent model's review of the journal and guides. A certificate that expired after the program and the link were made was accepted for a front or a `web` relay. An impostor with its key gained the client's address and first request.

**Cause.** The client allowed for a date that is fast. To a newcomer, a fast date with a good certificate looks like a right date with an expired one, and the council's time comes only through that connection.

**First left open,** since refusing shuts out people whose date is ahead. A signed time from elsewhere would mark the client, and an impostor on the path would block it, as it would any fronts whose certificates are good.

**Fix.** The hole outranks that wait. The date decides, unless the client has the network's time, which outlasts a restart and not a reboot. That can only excuse a fast date, since one portal can set it, and could otherwise cut a client off from every front. A slow date still works.

If the chain would have passed before, the fault is "this device's date is ahead", in `status` and `doctor`. It is not reported against the front. A border's own expired certificate does not bring that advice.

**Cost.** Someone whose date is past the end of every front's certificate must set it, unless a gateway is pinned or their relay tells them the time. Their browser refuses those sites too.

**Tests.** `TestACertificateThatHasExpiredSinceTheLinkWasMadeIsRefused`. Three tests demanded the old rule, and now demand this one: `TestAnExpiredFrontIsRefused`, `TestACertificateIsJudgedByTheNetworksTimeOrElseByTheDate` and `TestTheSitesCertificateIsJudgedByTheNetworksTimeOrElseByTheDate`.
