# 646: Snapshots of every replica that had a write (open)

This is what is left of [bug 87](587-every-copy-is-lost.md). `TestBugSnapshotsOfEveryDiskHideASavedWrite` shows it.

**Found by** someone unnamed. Who found it was not recorded.

Every replica that holds a write goes back to before it, by a snapshot of the whole disk, which keeps birth times. One such snapshot is enough if the other three lost their disks. Once all seven have heard each other they answer without it, until the relay writes again or the lease ends.
On systems other than Linux a plain copy does the same.

**No fix keeps both halves of P1.** In one run all seven hold a registration and lose power, and the relay and the council stay away. In another they also saved its withdrawal, and come back on snapshots from before that.
Every node and client sees the same in both. The first needs an answer within 30 s, and in the second that answer is wrong.
That shows only that one of the two must give way. Here it is the right answer, whereas [600](600-restarted-replicas-with-no-relay.md) gives up the wait. While the council is up it may know of the withdrawal, and the replicas do not ask it.

**Tried.** Without the rule of all six, the second run is refused. So is the first: no node ever answers from its disk after a power cut, and disks serve for nothing. That failed `TestAllRestartWithNoCouncilOrGatewayAndWrongClocks`,
and `TestEverythingSurvivesKillingEveryone` demands the same. It would still leave snapshots that include memory, after which a replica does not even restart. To make that choice, have `restore` in `internal/node/disk.go` never call `KeptDisk`.
