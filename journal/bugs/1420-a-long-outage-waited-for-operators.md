# 1420: a long outage waited for the operators

**Found** by a model that read the code: see [1601](1601-what-the-council-still-gets-wrong.md). A network that had been off for over three days decided nothing until a majority of its operators confirmed the time.

**Cause.** After a reboot with no portal that ran on, an outage and fast clocks look alike, and the time never goes back. So it believed only three days.

| option | outcome |
|---|---|
| Believe any outage at once, as [1602](../1602-attempts-on-the-councils-open-bugs.md) suggests | Vouchers and identities no longer suffer. But a machine that boots in the wrong decade, and is set right seconds later, would leave the time ahead for good. Servers that reboot without the council then disagree with it |
| Step only three days, and run behind the clocks | Nodes that ran on refuse lookups, as in 1419 |
| Wait in proportion, with no bound | Built first. A second reader showed that `TestAStartWithWrongClocksGivesNoWrongTime` then passed only because it waits 11 minutes and not 13: a wrong time had been bought for a wait |
| Wait in proportion, up to five weeks | Chosen |

**Fix.** An outage of up to five weeks is believed once the clocks have shown it for one part in 5,000 of its length: 52 s for three days, and 9 minutes for a month. So the wait grows with what a mistake would cost. Operators can still confirm it sooner, and `/healthz` counts down.
Clocks that a portal or the member's own steady clock has contradicted are never followed, as before.

**Cost.** Clocks that are three days to five weeks fast at a reboot, and stay so for that wait, are now followed.

**Open** beyond five weeks. `TestAnOutageOfMonthsNeedsNoOperator` is marked.

**Tests.** `TestALongOutageNeedsNoOperator`, which was marked, and `TestWildClocksAreNeverTakenForAnOutage`. In `TestANetworkThatWasOffForWeeksComesBackByItself` the council is healthy 8.6 minutes after 30 days, on the fake clock, and it costs nobody a relay or a voucher.
