# 5444 to 5446: three more holes in the restore; and 5452

**Found by** a model that tested restores on real processes. Each showed in two runs of two, and not in its control.

## 5444: a revocation from before the upgrade was forgotten

**How it showed.** A private link was revoked under 259a0610, after the backup. The servers were upgraded, and the council lost. The restore said "Nothing is lost", and the link worked again once its relay went back to a snapshot.

**Cause.** Members [reported](4005-a-restore-forgot-revocations.md) only those that a relay brought anew.

**Fix.** Each also reports what its file has and the ledger lacks, as soon as the rules allow, and up to 1,024 a minute. It stops once the ledger's list is full, or old ones would push out new. A restore of a council that was lost before its upgrade says that those since the backup are in no log.

**Cost.** An entry for each 16, once. **Test.** `TestARestoreForgetsNoRevocationFromBeforeTheUpgrade`.

## 5445: a witness was called rooted with no block

**How it showed.** Six witnesses of a young network were replaced in turn, each once `rooted` had appeared. The restore then lost all 23 identities.

**Cause.** In the first 1,024 blocks a witness [asked for no snapshot](../5361-witnesses-trade-blocks-for-a-snapshot.md), since it would be sent those blocks. But only a keeper is, and only up to 4 MiB.

**Fix.** The exception is deleted. The same model read that a witness which is removed and added again keeps its stamp. More generally, to remove witnesses takes copies away just as to replace them does. So the stamp now lapses whenever one has left the roster, and each of the rest fetches a snapshot.

**Cost.** Every witness of a new network fetches each member's first snapshot, which is a few KB unless it was founded with people in it. Each removal costs one from every member to every witness, at 2 MiB/s. That was not timed at full size.

**Tests.** `TestAYoungNetworksWitnessesCanAllBeReplacedInTurn`, `TestALogIsRootedOnlyByASnapshotSinceAnyWitnessLeft`.

**Not changed.** A witness that is short of room, and restarts more often than the council takes snapshots, never finishes that trade. It drops nothing, and in the end says that it is full.

## 5446: a damaged backup hid the witnesses' snapshots

**How it showed.** With one bit wrong in `seals`, the command stopped before it asked anyone. The guide's way out read no log, and lost 10 of 10 later identities, though four witnesses had everything.

**Fix.** A backup that cannot be read or proved counts as one that has nothing. The search for a snapshot then begins at once. No log is taken to know more than such a backup, so on one server the operator must vouch.

**Cost.** A wrong folder is no longer an error by itself. It is named if the restore is not whole. **Test.** `TestAWitnessesSnapshotTakesThePlaceOfAUselessBackup`.

## Runs

With these fixes each of the three scripts passed, once. The seeded test, whose witnesses now have snapshots to damage too, passed 1,500 seeds: 812 restores were whole, and 508 had to be.

## 5452: `status` missed a running client

**Found by** a model that filled a client's disk. The report is removed if it cannot be written, and was tried again only after a minute. It is now tried each second. `TestAReportThatCouldNotBeWrittenIsSoonTriedAgain`.
