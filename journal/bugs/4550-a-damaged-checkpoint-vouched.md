# 4550: A witness with a damaged checkpoint vouched for a restore

**Found by** a model that read the new code.

**How it showed.** With the gateway's deposit cut short, the restore was whole without a newcomer whose block was in that gateway's log.

**Cause.** The stamp was another file than the checkpoint, and a log was opened only as far as its checkpoint reached.

**Fix.** The checkpoint's file is its own stamp, so one that is cut, old or copied is no longer the original. A log whose checkpoint proves nothing is searched to its end. A portal shows a restarted member the same doubt. The two kinds of separate stamp have gone, and are read only beside a file of an earlier release.

**Cost.** 48 bytes a file. It saves two synced writes every 5 s for each member at a portal, and one at a gateway.

**Tests.** `TestOnlyTheFileThatWasLastWrittenIsOriginal`, `TestARestoreIsWholeJustWhenItCanBe`. See also [4800](../4800-whole-needs-a-proof.md).
