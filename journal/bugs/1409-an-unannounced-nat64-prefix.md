# 1409: an unannounced NAT64 prefix

**Found** by an independent model's reading of the journal and the guides. Through a NAT64 prefix that the name server does not announce, clients reach the operator's private network.

**Cause.** The exit learns such prefixes only from DNS.

**Fix,** in part. The exit refuses any IPv6 address that has a private IPv4 one in one of RFC 6052's six forms. Until the name server has first answered, it ignores the bytes that should be zero.

**Cost.** By arithmetic, about one in a hundred of the addresses whose ninth byte is zero and whose last four are random is refused wrongly. So is a bare prefix that reads as a private address, such as 2001:db8:7f::. Such a site is still reached at its other addresses.

**Open.** A translator with a shorter prefix may ignore the suffix. Refusing those forms for good would shut out whole providers' blocks. Nor can the exit know of a public address that a router forwards to it; that was not tested.

Probing for a translator was rejected. One that leads only inside answers no probe for a public address, and the machine behind it can behave exactly as a public site would. From the egress the two are then the same, packet for packet, and so is a forwarded address. Only a second view from outside could tell them apart, and it would have to be told every client's destination.

**Tried.** Ignoring the suffix for good passed the marked test. It also refused 5,285 of 100,000 random addresses in one /32, and plain ones such as 2001:db8:a01:2::1, so it was not kept.

**Second fix,** in part. The suffix is ignored for good within the /29 of the egress, since a translator that leads to the operator's network takes its prefix from the operator's provider. By that count, one in twenty of that provider's random addresses is refused, and such a site is reached over IPv4. The ingress's block is left out, or a client could find it by the refusals. A prefix from another block, and a forwarded address, stay open.

**Tests.** `TestAnUnannouncedTranslatorLeadsToNoPrivateAddress`, `TestAFailedQuestionLeadsToNoPrivateAddress`, `TestASuffixHidesNoPrivateAddress`. `TestNorDoesOneInAnotherProvidersBlock` is marked.
