# 609: A hostile portal can hide a rollback (open)

**How it shows.** The honest portals are cut off, and a hostile one shows each new checkpoint, so homes are given. Most members then go back. It shows an old checkpoint, as the honest ones must, and a voucher is spent twice.

**Cause.** [One portal's word](501-old-disks.md) that it has saved a checkpoint is enough, since roster and threat model put no bound on how many are hostile.

**What could be done.** Take a run in which one portal is honest and the rest are dead, and one in which it is hostile and the rest are cut off. The members hear the same in both. So while they go by portals, they must either trust it or give no home
whenever a portal is down. Waiting for a majority of operators would narrow the bug, and stop a network of two whenever either is down. Gateways as further witnesses would narrow it too, as for [bug 90](523-copies-of-every-disk.md). Neither has been built.

A hostile portal alone can do no such harm. It cannot forge a checkpoint, and its silence holds up only a council of which most members have restarted, until `go-ahead`.

**Test.** `TestBugAHostilePortalHidesARollback`, marked as open.
