# 1424: The end of some transfers is left to the kernel

**Found by** a model's reading of what the journal and docs admit. It is fixed in part.

**How it showed.** With no place left, `Linger` closed at once, and the kernel gives a closed socket only minutes.

**Cause.** A waiting socket kept its place in the session, so only 128 were allowed, lest one site fill it. The proxy allowed 256, even with most of its places free.

**Fix.** At a portal such a socket gives up its place, and takes a fair share of a pool for all sessions: 5,461 by default. In the proxy it waits until its place is needed. An upload that a portal has no room for is limit 336.

**Apple's systems** are now asked by `SO_NWRITE`. That was compiled, and not run.

**Still open.** Windows and the BSDs are not asked what they hold. There was no machine to try a fix on.

**Tests.** `TestTheEndOfAnUploadIsKeptThoughManyOthersAre` called `Linger` with no place. It now keeps 600 uploads in one session, and reads each whole. `TestTheKernelTellsWhatItHolds` is expected to fail on the systems that remain.
