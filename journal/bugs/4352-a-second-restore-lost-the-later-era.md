# 4352: A second restore before a new backup lost the later era

**Found by** a model that read the journal, and then showed it.

**How it showed.** Eight identities of 16 were lost, and all vouchers void, though the witnesses had every block.

**Cause.** An era's blocks cannot be replayed without its origin, which nobody kept.

**Fix.** A member that declares an era seals the origin's recipe in with its first block: a height, and the rosters and directories that were added. A restore makes the origin again, and knows it by the roster's hash. For an era of 259a0610 it guesses that nothing was added. Keeping the origin itself was rejected: it is as large as the state, and no home could be given until a quorum had it.

**Cost.** A later release must save an earlier state byte for byte as that release did, or the hash differs, and the restore says that it cannot reach the era. A recipe over 4 MB is not sent.

**Tests.** `TestASecondRestoreOfABackupLosesNothing`. See also [4800](../4800-whole-needs-a-proof.md).
