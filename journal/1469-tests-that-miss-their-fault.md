# 1469: tests that can miss their fault

**Found by.** An independent model's reading of this journal.

**Fixed.** `TestAnOutageOfPortalsCostsNothing` counted only successors that reached a wallet. It now also counts every relay that is put in service.

**Open.** `TestAPortalsLostDiskListsNoReplacedRelay` passed two runs in three with notices switched off. The portal's slow tests run without the race detector.
