# 4372: a portal that missed a whole shard said `ok`

**Found by** a model that read [795](795-a-gateway-that-reaches-no-node.md) against the promises.

**Cause.** The portal noticed such a shard, and moved its relays if a sibling did better. Its health went only by a sample of all nodes.

**Fix.** A shard that its relays write to is checked until it answers or its epoch ends, and a minute of that fails `/healthz`. While a shard is down for everyone, every portal with a relay there is unhealthy, and says to keep it running.

**Not mended.** A gateway that misses a whole shard still says `ok`.

**Test.** `TestAPortalThatMissesAWholeShardIsUnhealthy`.
