# 2144: `doctor` blames the line for a revoked link

**Found by** an independent model's test of the clients, on real processes.

**How it showed.** After `share --revoke`, `doctor` tells the friend that the line may block the relay. `status` is right.

**Cause,** by reading. `presentRelays` drops a lookup's answer that there is no relay.

**Fix.** When a relay fails, `doctor` looks its home up before it words the fault. If a majority no longer lists that relay, it says so, for a public relay too, and says nothing of the line. If the lookup fails, the fault is worded as before.

**Test.** `TestAPrivateRelay` runs `doctor` after the revocation.
