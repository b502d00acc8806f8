# 4156: `deploy/release` dropped the spare key (with 4558)

**Found by** a model that tested as an operator, and one that read the code.

**How it showed.** If the first key's file had no line end, the guide's `cat` gave a release with no spare, and no word. A certificate was built in under a fingerprint that no program computes.

**Cause.** The script read keys with `awk` and `ssh-keygen`, and the programs with other code.

**Fix.** `deploy/verify` gives the script the programs' own code. It reads the list, and refuses what it cannot use whole. It then verifies each signature alone, and unpacks every program. A key that is joined to a comment line cannot be told from one that was commented out, so the script also prints the keys and warns of no spare.

**Tests.** `TestAListOfKeysIsTakenWholeOrRefused`, `TestTheReleaseToolsRefuseWhatNoProgramWouldTake`.

**Cost.** Three runs of a small program for each release. Not timed.
