# 1262: Bind addresses that are ignored

An independent model's test of the client found it. `--bind` does not apply to name lookups, nor Tor's bind address to IPv6.

**Open.** A Host has one address, and its resolver ignores it. No fix was tried. Only the second part has a test.

**Test.** `TestTorsBindAddressForIPv6IsHeeded`.
