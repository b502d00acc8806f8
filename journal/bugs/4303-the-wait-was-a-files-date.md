# 4303: The wait before a self-update was read from a date (with 4551)

**Found by** a model that tested plain use, and one that read the code.

**How it showed.** A relay whose clock was set forward installed a release 12 to 19 s after it had learnt of it. After one failed write it took 9 ms. The least should be a day.

**Cause.** The wait was the wall clock's distance from the date of the saved head, which might be the last release's.

**Fix.** The relay counts the time for which it has run, and saves that every ten minutes, with the release's version and index. So other code under the same version waits anew, which it did not before. Roles that share a program save the greatest count, and not the sum.

**Tests.** `TestTheWaitIsTimeThatHasPassedSinceThatVeryReleaseWasHeardOf`, `TestARelayThatIsOftenRestartedUpdatesButNoSooner`.

**Cost.** A relay that runs for three hours a day waits 8 to 32 days, by arithmetic. A stop loses up to ten minutes. `TestRelaysUpdateAtSpreadOutTimes` now has each relay learn of the release by itself, so its last bound rose by two minutes.
