# 4556: Unreadable files were taken for absent ones

**Found by** a model that read the new code.

**How it showed.** Only by reading: homes were given without the copy if the link could not be read, and the copy's unreadable rosters were written over.

**Cause.** Errors were dropped.

**Fix.** Only a file that is not there has a default. The same was mended for the rosters of a backup and of a declaration, the mark that a signature has been sent, an era's folder in a backup, and a witness's reads, which now say that they failed.

**Cost.** A member whose `restore-from` is unreadable does not start.

**Tests.** `TestRostersInALogCopyThatCannotBeReadAreNotWrittenOver`, `TestOnlyALinkThatIsAbsentMeansNoLogCopy`. See also [4800](../4800-whole-needs-a-proof.md).
