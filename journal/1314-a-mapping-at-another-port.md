# 1314: a mapping at another port

**Found** by an independent model's check against outside systems. A mapping that the router makes at another outside port is left there, for up to 20 minutes.

**Cause.** Such an answer is taken for a refusal.

**Open.** No fix was tried. It should be deleted at once. PCP's lost nonce was only read.

**Test.** `TestAMappingAtAnotherPortIsRemoved`, which is marked.
