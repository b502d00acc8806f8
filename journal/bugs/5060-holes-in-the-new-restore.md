# 5060 to 5066: holes in the new restore

**Found by** a model that had not written [the proof](../4800-whole-needs-a-proof.md), on real processes. All but the last showed as "Nothing is lost".

## 5060: a plain copy of 259a0610's `log-copy` was believed

**Cause.** That release made no stamp. The first fix of 4002 took a checkpoint for the original if it was born when it was written, within 30 s of the last block. But `cp -r` of a folder in use gives just that, since the last block is the copy's own.

**Fix.** The guess is deleted. Such a folder gives its blocks, and if it knows more than the backup the operator may vouch for it. Comparing the births of its older files with the backup was considered, and is one more guess about copying tools.

**Cost.** A lone server that is lost before it has run this release needs `--vouch`. **Test.** `TestALogCopyOfRevision4IsRestoredWhole`.

## 5061: a replay under other rules passed

**Cause.** 259a0610's command replayed revision 5's blocks by its own rules, and up to 12 people of 40 got other homes. No replay compared its results with those that the next block confirms, as a member does.

**Fix.** Every replay now does, once the state has left the rules that could miscount. A mismatch is an error that `--lossy` does not pass. Witnesses refuse the earlier command, which they know by its limit of 0.

**Cost.** The last block is confirmed by none. The earlier command says only that the witnesses have not answered, and a gateway and portals that are all of that release still answer it. **Tests.** `TestOnlyBlocksThatTheCouncilDecidedAreAddedToABackup`, `TestOnlyAMemberReadsALogAndNoGatewayAnswersForAPortal`.

## 5062: an operator who was only late declared a rival

**Cause.** With `--again`, an origin that had been used was taken as a backup. Three gateways are a proof without the portal, even while the council serves.

**Fix.** That is deleted, and such an origin is refused as before. **Cost.** An era of 259a0610 whose origin recalled a directory cannot be reached from an older backup. **Test.** `TestASecondRestoreOfABackupLosesNothing`.

## 5063: a folder that was given up after a restore was never marked

**Cause.** The list of folders was in the `data` that had been lost, and a link that led nowhere was not noted.

**Fix.** The list lies beside the link. The member and the command both note where that leads, whether or not it can be reached.

**Cost.** None. **Test.** `TestARestoreNeedsNoLogCopyIfTheWitnessesAreEnough`.

## 5064: the member wrote under an empty mount point

**Cause.** With the disk not mounted, a folder of that name on its own disk was taken for the copy. The real one stayed behind, and original.

**Fix.** A link that has led to another disk must still do so, or newcomers wait.

**Cost.** One small read for each block. Only Linux tells disks apart. **Test.** `TestALinkThatLedToAnotherDiskMustStillDoSo`.

## 5065: a folder that had been given up before the backup was believed

**Cause.** A copy on another disk could be 32 blocks behind the backup. The refusal even advised linking it.

**Fix.** A copy is a proof only if it knows more than the backup. One that knows as much needs `--vouch`, and one that knows less counts for nothing.

**Cost.** If the folder was out of reach from before the backup until the loss, the restore is lossy though nobody was told anything. **Test.** `TestALogCopyThatIsBehindTheBackupProvesNothing`.

## 5066: a backup that had been started in a later era was refused

**Cause.** The member had made that era's folder, with nothing in it, and the newest folder was taken. 259a0610 did the same.

**Fix.** It is the newest that has a snapshot. **Cost.** None. **Test.** `TestASecondRestoreOfABackupLosesNothing`.

## 4802: a replay from an origin did not begin as members do

**Found by** the check of 5061, in the gate: `TestASecondRestoreOfABackupLosesNothing` with seed 318709018, and one of 48 seeded worlds.

**Cause.** Members save an origin as their first snapshot, and load that. The replay went straight on. After a lossy restore, that now and then gave another result for the first block; which count differs was not traced. Before the check, it would have passed unseen.

**Fix.** The replay saves and loads it too. That seed fails without this, and passes with it. **Cost.** One more load for each era that is crossed.
