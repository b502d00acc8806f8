# 4374: A release that was named and withheld stalled updates (with 4307)

**Found by** models that tested what the guides admit, and plain use.

**How it showed.** A portal named a signed release that nobody had. Its client wanted only that one, even after the portal was mended. A portal and one gateway hid a release from 5 people of 12. And after a full disk the page never offered its button (4307).

**Cause.** The highest head was kept for good, and two answers ended the search. The page kept the disk's first answer.

**Fix.** Everyone settles for the newest release that can be fetched, and a relay counts down only what its portal offers now. [3140](3140-trying-to-break-updates.md) had refused that, lest a server choose a release that was replaced for a reason. But that server could as well never name the later one, so the memory stopped only its carelessness.
Three servers are asked through the tunnel. The page reads the disk again every ten seconds, so it also offers a restart after `hopscotch update`.

**Tests.** `TestTwoServersCannotHideARelease`, `TestAReleaseThatWasSeenIsRememberedButDoesNotHoldBackTheOneThatIsOffered`, `TestThePageFollowsTheDisk`. The second replaces a test that required the stall.

**Cost.** One more request to a gateway for each client, twice a day. A portal that closes the way to the gateways too can still hide a release, until the council names it.
