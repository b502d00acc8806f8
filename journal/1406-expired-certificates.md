# 1406: Expired certificates

An independent model's review of the journal and guides found it. A certificate that expired after the program and the link were made is accepted for a front or a `web` relay.

**Open.** The client allows for a clock that is fast. No fix was tried.

**Test.** `TestACertificateThatHasExpiredSinceTheLinkWasMadeIsRefused`.
