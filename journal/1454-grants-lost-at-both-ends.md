# 1454: grants lost at both ends

**Found** by an independent model's reading of the journal and the guides. With the council down, a relay that restarts while its portal loses its disk is not listed.

**Cause.** A relay keeps its backups in memory alone.

**Fix.** It saves them, in `data/standing`. They were kept off the disk before there were notices, when nothing else stopped a replaced relay from using them.

**Cost.** Limit 147 now reaches a relay that was down, as it did one that was cut off. It still takes a portal that lost its disk, with the council down and no replica told. Grants that are lost at both ends are nowhere but at the council.

**Test.** `TestARelayThatRestartsWhileItsPortalLosesItsDiskIsListed`. The relay of `TestAReplacedRelaysBackupsAreNotTaken` now has a disk.
