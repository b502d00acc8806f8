# 642: A member that lost its declaration is made new by a restore

**How it showed.** A member lost `restore.json` with its data, as it does with its machine. The same `restore`, run again, left the stamp that lets it vote on the era's first block without asking what it has signed.

**Cause.** The fix of [bug 135](635-restoring-a-member-again.md) knows a second declaration only by that file.

**Test.** `TestBugAMemberThatLostItsDeclarationIsNew`.

**What remains.** It is open, and no fix has been tried. The test shows the stamp, and not the second vote. It matters only while the era's first block is undecided as far as that member can hear. Never stamping an origin would close it, but a restore would then wait for more members.
