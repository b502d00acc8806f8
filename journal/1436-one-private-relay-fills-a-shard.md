# 1436: one private relay fills a shard

**Found** by an independent model's reading of the journal and the guides. One private relay can fill a shard's private half, so that others cannot publish their addresses.

**Cause.** Those places go to whoever comes first.

**Narrowed.** A portal now gets a private relay grants for only the first home that it names, until the portal restarts. So one puzzle buys one place for each of the operator's portals.

**Still open.** A hostile portal needs no puzzle. A limit for each relay's key at the replicas would not stop it, since keys are free. A share for each operator would, but a replica that refuses a record must not then say that its region is empty, so catching up would have to track each share.

**Tests.** `TestAPrivateRelayHasOneHome`, of the table alone, and the marked `TestOnePrivateRelayLeavesRoomForAnother`.
