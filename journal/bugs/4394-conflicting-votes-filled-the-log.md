# 4394: conflicting votes filled the log

**Found** by a model that read the code: see [3100](3100-trying-to-break-the-councils-pipeline.md). A hostile member could sign conflicting votes without end, and each cost every other member a warning.

**Fix.** One warning a minute. The rest are logged for debugging only.

**Test.** In `TestManyConflictingVotesStopNobody` each of three members is given 200, and warns once.
