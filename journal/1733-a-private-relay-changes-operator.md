# 1733: a friend kept a private relay's former operator

**Found by** an independent model's test of private links, on unchanged programs, in 2 runs of 2.

**How it showed.** A volunteer changed to another operator at the same address, and shared the link again. With fronts blocked, it worked only in an empty directory.

**Cause.** A link added nothing to a relay whose key was known.

**Fix.** The relay takes the link's operator if that differs from the last link's. Always taking it would let an old link, given at each start, undo a later registration.

**Cost.** 32 bytes at the wallet's end, which older programs ignore.

**Test.** `TestOnlyANewLinkChangesAKnownRelaysOperator`.
