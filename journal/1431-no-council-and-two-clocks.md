# 1431: no council and two clocks

**Found** by an independent model's reading of the journal and the guides. With the council down, a restarted relay serves nobody if its portal has lost the time and their clocks differ.

**Cause.** It answers no flight without a time that it can trust, for fear of replays.

**Open.** No fix was tried. That is the safer failure. The hostile former relay was not tested.

**Test.** `TestARelayServesAfterItAndItsPortalRebootWithOtherClocks`, which is marked.
