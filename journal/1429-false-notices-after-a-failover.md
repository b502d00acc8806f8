# 1429: false notices after a failover

**Found** by an independent model's reading of journal 960. It has only been read.

**Cause.** A portal's report can come just after the relay has failed over, and a restarted relay forgets when it was last confirmed.

**Open.** Neither showing nor fixing it was tried.

**Test.** None yet.
