# 1436: one private relay fills a shard

**Found** by an independent model's reading of the journal and the guides. One private relay can fill a shard's private half, so that others cannot publish their addresses.

**Cause.** Those places go to whoever comes first.

**Open.** No fix was tried. Keys are free, so sharing them needs a cost for each private home.

**Test.** `TestOnePrivateRelayLeavesRoomForAnother`, which is marked.
