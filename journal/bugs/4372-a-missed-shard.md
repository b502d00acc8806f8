# 4372: a portal or gateway that missed a whole shard said `ok`

**Found by** a model that read [795](795-a-gateway-that-reaches-no-node.md) against the promises.

**Cause.** The portal noticed such a shard, and moved its relays if a sibling did better. Its health went only by a sample of all nodes.

**Fix.** A shard that its relays write to is checked until it answers or its epoch ends, and a minute of that fails `/healthz`. While a shard is down for everyone, every portal with a relay there is unhealthy, and says to keep it running.

**The gateway** has no relays to tell it which shards matter, and what clients' batches meet with is theirs to choose. So it goes round all shards, 64 in each 10 s, with one ping for each. It stays with a shard until one replica answers, and is unhealthy once all eight have failed in turn. That takes 80 to 120 s, after up to 3 minutes for 750 shards to come round.

| not built | why |
|---|---|
| An alarm for a shard that lacks a majority | If a tenth of nodes are down, one shard in 200 does. Every gateway of a large network would always be unhealthy |
| Every node in each round | Thousands of handshakes, where one in each shard will do |

**Cost.** Up to 64 pings in 10 s, and none while the gateway turns callers away. A new epoch begins the count again.

**Tests.** `TestAPortalThatMissesAWholeShardIsUnhealthy`, and `TestAGatewayThatMissesAWholeShardIsUnhealthy`, whose control reaches one replica.
