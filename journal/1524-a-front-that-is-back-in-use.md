# 1524: A fresh link to a front that is back in use is not tried

**Found by** an independent model's test of links and fronts, on unchanged programs at ec0de8b0.

**How it showed.** With `hopscotchd fronts`, a gateway signs front A, and then B. A client joins and stops. B is blocked, the client's relay stops, and the operator goes back to A. Given the fresh link, the client says that it is out of date, and has no page after 75 s (D79).

**Runs.** 2 of 2. A newcomer with that link is online at once. A copy of the same wallet gets in by a link to a front that was never used.

**Cause.** `CheckLink` finds A among the `Former` fronts of its own older record, and does not return it as unlisted. So `WatchLink` never asks it for updates, even when every listed front fails.

**Likely fix, untried.** When the listed fronts fail, ask a link's former fronts for updates too. A link could carry the serial of its fronts, so that a truly old one is still not dialled.

**Test.** `TestAFreshLinkToAFrontThatIsBackInUseWorks`.
