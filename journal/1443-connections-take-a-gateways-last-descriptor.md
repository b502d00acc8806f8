# 1443: connections take a gateway's last descriptor

**Found by.** An independent model's reading of the guides and this journal for faults that they admit.

**How it showed.** With 128 open files allowed, idle connections kept a real gateway from saving a deposit.

**Cause.** Its bounds on connections do not follow from the process's limit.

**Fix.** None; it is open. No fix was tried. The listener and both pools would have to share what the limit leaves after a reserve for files.

**Test.** `TestAGatewayWithFewOpenFilesStillSavesCheckpoints`, which is expected to fail.
