# 4361: Portals that stayed slow gave up sound relays

**Found by** a model that read [1444](1444-a-hundred-portals.md) against the promises.

**How it showed.** In the portal's simulation, with round trips of seconds to its relays and the council, it gave up relays that people asked about after 4 minutes and 15 to 22 s. A whole network on the fake clock did not show it, with delays of 2 to 7 s. In the run that was read, its people got through the slow portals, and stopped asking.

**Cause.** A portal gives up a relay that it cannot judge for 4 minutes, or its people would pay at 5. [4359](4359-starved-relays-were-replaced.md) took that for a choice between a relay and their vouchers. But the council has a third answer for a portal that says it has stalled. If another portal is well, homes get successors there after 4 minutes. If none is, doubt does not run. A portal whose only control was a slow council never said so, and one that did gave up its relays all the same.

**Fix.** It says so after 20 s in which it has been too slow to judge a relay that it hears. After 3.5 minutes of stalling, without a break, the bound stands still for such relays, with 30 s left for when it recovers. A portal that stalls only now and then keeps the bound, since the council would not step in. So does a relay that is not heard.

1444 had rejected counting such rounds as failed, since the portal would then ignore refusals. They still count as they did.

**Cost.** A portal whose council is over a second away, and whose only relays have faults, is called silent meanwhile.

**Tests.** `TestASlowPortalSaysThatItIsStalledAndKeepsTheRelaysThatItHears`, and its control `TestASlowPortalStillGivesUpARelayThatHasDied`.
