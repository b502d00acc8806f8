# 1458: dealing keys and opening a contact are not constant-time

**Found by** an independent model's reading of the guides, and confirmed by reading the libraries. No timing attack was tried, so it has no test. It is open.

**Cause.** Both multiply by secrets with kilic/bls12-381 and `math/big`. A dealer chooses the point by which a holder multiplies its key, and a relay chooses what a client pairs with its home's key.

**Tried, and undone.**

- *The ceremony on kyber's adapter for circl.* The existing tests of `sharedkey` passed. But the same seeds gave another sum of share key, sharing and partial signature than before, for a reason that was not found. Members keep only their seeds, so that could lose a council its keys. Recomputing a share took 85 ms and not 12 with four members, and 774 and not 128 with sixteen, in one short run of each.
- *Opening with circl,* by giving kyber's `ibe` a suite with kilic's scalars and circl's pairing and G2. It opened what kilic had sealed, and the tests of `bls` and `record` passed. Its cost to a crowd of clients was not measured, so it was left out. It is the half to finish first.
