# 1262: Bind addresses that are ignored

An independent model's test of the client found it. `--bind` does not apply to name lookups, nor Tor's bind address to IPv6.

**Cause.** A Host had one address, and its resolver ignored it.

**Fix.** It may have a second, for IPv6. A client's lookups leave from its address too. A server's are as before, since its name server is often on another network.

**Cost.** A bound client asks no name server of the other family. One on the machine itself still sends from whatever address it chooses.

**Test.** `TestABoundClientSendsFromNoOtherAddress`, `TestEachFamilyHasItsOwnBindAddress`, `TestTorsBindAddressForIPv6IsHeeded`. `TestALookupThroughAStubLeavesFromTheBoundAddress` is marked, and shows what remains.
