# 839: Bug 339, a relay that keeps dropping out costs its users a voucher (open)

**How it shows.** A relay's port dropped packets for 4 s at a time, 11 s apart. Pages loaded in between, and the council never called it blocked. After about 47 s all five users paid to leave, on `tcp` and again on `udp` (D18). With 30 s between the drops none did.

**Found by** a tester of the portal's fixes, on real processes.

**Cause.** The [deadline](../docs/protocol.md#the-deadline) ends only when a connection has answered for 15 s or delivered 256 KiB. Gateways answer pings, so the silences are held against the relay.

**Left to try.** No fix was tried, and we see none. Until the drops stop, this looks like a relay that is hostile or throttled, whose users must have left within the minute (D17). Asking for less than 15 s would let such a relay keep them.

**Test.** `TestBugARelayThatKeepsDroppingOutCostsAVoucher`, whose second case is expected to fail.
