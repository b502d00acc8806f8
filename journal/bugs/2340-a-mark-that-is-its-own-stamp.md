# 2340: A mark that is its own stamp

**Problem** (bug 432). On Windows a private relay that lost `data` took a new link, and its friends were locked out. It could not tell its key from a copy that had been put back after a revocation. Unix tells by the key's time of change ([700](700-lost-data-locks-friends-out.md)), which a copy on Windows may keep.

**Options.**

| option | result |
|---|---|
| NTFS's update sequence number for the key | Not built. A volume may have no journal, and only a real NTFS could test it |
| A witness in the registry or the profile | Not built. A backup of the profile brings it back too |
| Let the mark hold its own file's ID | Chosen |

**The wrong guess** of [1893](../1893-two-attempts-that-stopped-at-a-design.md) was that the key must be shown to be untouched. It is enough to show that nothing has been revoked since the mark was made. Each revocation first replaces the mark by a new file. An old mark that is written back, in place or not, then lies in a file whose ID is not the one that it holds. A copy that is put back with no revocation in between may pass, and rightly.

Unix keeps its check of the key, so the marks of earlier releases still count.

**What remains.** On a disk that gives files no IDs, such as FAT, the relay takes a new link, which is safe. On Windows a revocation by a release from before the mark, followed by a copy in place and the loss of `data`, would bring the old link back. That is bug [2460](../2460-trying-to-break-relays-and-exits.md).

**Tests.** `TestLostDataLocksNoFriendOutOnWindows` and `TestOnlyAnUntouchedKeyOutlastsTheDataOnWindows` imitate Windows on Linux. No real Windows has run them.
