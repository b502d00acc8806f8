# 1732: private links lacked signed fronts

**Found by** an independent model's test of private links, on unchanged programs, in 2 runs of 2.

**How it showed.** A new private link named only the roster's front. It was called out of date, and led nowhere if that front was blocked and the relay had moved.

**Cause.** Relays were sent rosters, and never fronts.

**Fix.** A private relay asks its portal for them about every 30 s. An older portal does not answer, and the link is then as before.

**Cost.** That request.

**Test.** `TestAPrivateLinkHasTheFrontsThatTheCouncilHasCountersigned`.
