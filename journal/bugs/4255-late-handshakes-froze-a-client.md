# 4255: late handshakes froze a client for good

**Found** by a model that tested an address which resets some handshakes and delays others: 20 of 60 clients froze.

**Cause.** `lastLike` returned the latest trial of a way or of its twin at the same address. If that had failed, an open one was missed, and the way was begun again, which forgot the open trial without stopping it. Each orphan that succeeded ended the dial again, and the third send blocked under the scheduler's lock.

**Fix.** An open trial always counts, so no way has two. The driver no longer depends on that: a dial ends by closing a channel, and stops every trial that it still has. Nothing is sent under the lock. It costs nothing.

**Test.** `TestLateHandshakesNeitherFreezeAClientNorLeak` runs the real driver through 400 random outages. The old code leaks at the eleventh. The first case passes on real processes.
