# 590: Bug 90, snapshots that leave no trace (open)

**How it shows.** The members and the portals go back together, and one of the two by a snapshot of the whole disk. A voucher is then spent twice. One member that goes back so can also sign a block twice.

**Cause.** Copies are noticed by their files' birth times ([523](523-copies-of-every-disk.md)), which such a snapshot keeps. Every witness has then forgotten too.

**Tried.** The witnesses of [501](501-old-disks.md) and the stamps of 523 and [525](525-forgotten-votes.md) cover copied and lost data. Gateways could keep checkpoints as well, which would leave only
a snapshot of every server. That has not been tried, and would not stop the second signature.

**Tests.** `TestBugASnapshotOfMembersAndPortalsSpendsAVoucherTwice` and `TestBugASnapshotOfAMemberSignsTwice`, both expected to fail.
