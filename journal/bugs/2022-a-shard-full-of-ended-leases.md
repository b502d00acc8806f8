# 2022: A shard that is full of ended leases lists no more relays

**Found by** an independent model's test of the core, on real processes, in one network.

**How it showed.** After 15 minutes of relays coming and going, a shard held 4,096 registrations, though only about 90 relays were alive. A sound successor carried pages, but six lookups said that no relay was registered. Every node was healthy by its own account.

**Cause.** A record keeps its place until the epoch ends, and the number of shards follows that of nodes alone.

**Changed.** A node with a full shard now fails `/healthz`, and says why.

**Fix.** A record is kept so that an older one for its seat cannot be replayed. Those have all ended a lease after it was signed, so a store that fills up drops each public record that is that old and lists nobody. That covers withdrawals, which are dated to the end of the epoch.
Its next `Sync` says when it did, and peers leave out what was spent by then. If the shard is still full, a lookup that would find nothing is put off, since that region's relay may be the one turned away.

| option | outcome |
|---|---|
| Give a new record the place of the oldest that has ended | Drafted. Peers send it back, so exchanges keep failing |
| Peers judge by their own clocks what not to send | One with a fast clock would keep live records from a replica that is catching up, and still count as its witness |
| Drop only what has been held for a lease by the steady clock | Safe from wrong clocks, but a node that restarted with a full disk would stay full for that long |
| Drop them in every store | Expired records help to judge a relay that may have been replaced, so an ordinary shard keeps them |

A node whose time goes back after it has dropped records may have dropped live ones, so it answers nothing in that shard until the time has caught up. It forgets that at a restart, and is then the one old disk that a shard can bear.
Private records are never dropped, and leave 1,536 places.

**Tests.** `TestEndedLeasesLeaveRoomForANewRelay` and `TestPeersSettleThoughOnlyOneHasDroppedEndedLeases`.
