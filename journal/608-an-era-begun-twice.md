# 608: A disk from before an era began it again

**How it showed.** A member's data was backed up after `keygen` and before its first start. Put back later with no portal in reach, it founded the network again, and told a confirmed identity that it had none. Data from between `restore` and the next start did the same for that era.

**Cause.** A member that begins an era was sure at once, and made itself a new stamp, whatever disk the origin had come on.

**Fix.** An origin gets a [stamp](523-copies-of-every-disk.md) when it is written. If that is a copy, the member begins the era as one whose data is a copy, and waits for witnesses.

**Tests.** `TestBugABackupBeginsAnEraAgain`. `TestBugASnapshotBeginsAnEraAgain` is marked as open.

**Cost.** If most founders' directories were copied to their servers after `keygen`, they need `go-ahead`.

**What remains.** A snapshot from that moment leaves no trace, so the bug is open for snapshots. Taking `sure` out of `begin` makes that test pass. But every founding and every restore must then wait for all portals, or for `go-ahead`, and the tests and trials that found or restore a network beside an absent portal have yet to be given one.
