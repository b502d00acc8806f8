# 1454: grants lost at both ends

**Found** by an independent model's reading of the journal and the guides. With the council down, a relay that restarts while its portal loses its disk is not listed.

**Cause.** A relay keeps its backups in memory alone.

**Open.** No fix was tried. Saving them would list replaced relays in more cases. The other losses of disks were not tested.

**Test.** `TestARelayThatRestartsWhileItsPortalLosesItsDiskIsListed`, which is marked.
