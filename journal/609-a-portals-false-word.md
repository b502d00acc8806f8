# 609: A hostile portal could hide a rollback (narrowed)

**How it showed.** The honest portals are cut off, and a hostile one shows each new checkpoint, so homes are given. The members are then put back from backups. It shows an old checkpoint, as the honest ones must, and a voucher is spent twice.

**Found by** someone unnamed. Who found it was not recorded.

**Cause.** [One portal's word](501-old-disks.md) that it has saved a checkpoint is enough, since nothing bounds how many are hostile. And members that knew their data to be [copies](523-copies-of-every-disk.md) let the portals' word outweigh that.

**Fix.** A member whose data is a copy does not go on by the portals' word alone. It also needs a member that is sure, or its operator. And [gateways now hold checkpoints too](590-snapshots-that-leave-no-trace.md).

**Test.** `TestBugAHostilePortalHidesARollback`. It now passes if the member answers nothing for its minute, where it used to demand an answer to a poll. `TestBugAnOldRosterNamesTooFewWitnesses` now goes back by a snapshot, or this rule would hide the one that it tests.

**Cost.** If every member's data is moved at once, as on one server, one operator must write `go-ahead`, even if the portals stayed put. `TestBugAnApprovalByRootIsIgnoredInSilence`, which copies its member, now does.

**What remains,** as `TestBugAHostilePortalHidesASnapshot` shows. No honest portal or gateway has seen any of the lost history, and either the disks show no trace, or the members that kept theirs had missed it or lie.

No fix exists while one portal must be enough. In the first run portal P is honest, and the other witnesses are dead, so a home must be given on its word. In the second P is hostile and they are cut off, and the members hear the same.
Both councils now restart with all in reach, the first after a stop at some height and the second by going back to it. The honest witnesses show the same old checkpoints, and P shows that height's. The first must go on, and the second must not.

**Attacked.** The test fails without the rule, and a one-server network still moves and restores as the guide says. The argument is about a trade: waiting for every portal would close the gap, and let any one of them stop all newcomers.
