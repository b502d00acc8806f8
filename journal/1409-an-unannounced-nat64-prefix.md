# 1409: an unannounced NAT64 prefix

**Found** by an independent model's reading of the journal and the guides. Through a NAT64 prefix that the name server does not announce, clients reach the operator's private network.

**Cause.** The exit learns such prefixes only from DNS.

**Open.** No fix was tried. An unknown one looks like any public address. A failed first query, and a forwarded public address, were not tested.

**Test.** `TestAnUnannouncedTranslatorLeadsToNoPrivateAddress`, which is marked.
