# 488: The promises, checked at the end

A shortened [outside check](../outsider/AUDIT.md) was run at 5d4fb90a, by someone who had written none of the code, with the fresh seed 88026. In 11 minutes on 13 cores it ran 78 `TestAudit` tests or cases and 18 of outsider's scenarios, once each.
**93 passed and 3 failed.** The audit's runs made 8,700 real lookups and spent 2,050 vouchers, under 2,000 faults. The cores were about 85% busy, which is more than the audit advises. Its own timer was at worst 70 ms late.

**The judge found no wrong answer to a lookup, and nothing lost that was confirmed.** No failure was run again, and no test was changed.

| what failed | what the record shows |
|---|---|
| `TestAuditWithdrawals`: two clients' lookups were refused for about 40 s (D3) | The judge counts it under open bug [100](600-restarted-replicas-with-no-relay.md). Five of seven replicas restarted within a second, two with old disks, and more restarts followed while three relays were stopped in turn. It failed much like this in [490](490-the-promises-checked-again.md), so with both fresh seeds |
| `TestAuditOutages/council`: in three polls of 1,195 a sound relay was not registered | As in [493](493-the-promises-checked-a-last-time.md), the council had been down for 16 epochs, where D14 promises 12. The polls fell under 5 s after it returned, just before the two relays were put in service |
| `TestAuditALostPortalIsLeft`: none of four clients moved | New. A relay and its portal were killed, and the schedule demands that the users pay to move. Instead the home got a successor, and all were served after 31.6 s, for nothing. That keeps D17 and D18. **Why a successor came was not found,** since a silent portal's relays are not meant to be replaced so soon. The council may have had the relay under the other portal, which would be the schedule's fault |

Three runs that allow for them showed the refused lookups of bugs 100 and [101](601-a-vacant-home-is-refused.md). In `TestAuditStorm/all` a member that lagged once denied a confirmed identity, which the judge allows.
`TestAuditASuccessorWaitsForADisk`, which is new, passed. So did outsider's `twice`, which had not finished in 490.

In the [list of promises](../docs/promise-list.md), 38 rows now have this run's counts, and none changed between held and broken. Each of the README's 55 open bugs is named under a promise. Bugs 364 and 372 were not, and are now under D16, by reading.

**Not run:** 62 more cases and scenarios, for lack of time. Among them are `TestAuditPauses`, `TestAuditFullDisks`, `TestAuditChurn`, `TestAuditPassingFaults`, and many cases of `TestAuditMovesPutOff`, `TestAuditSiblings` and `TestAuditEndsOfOutages`.
Nor were the soak, `TestAuditRollingLosses`, `TestAuditDoctored`, the `TestBug` cases, outsider's `faults`, or the other kinds of check that 490 left out. No run was aimed at the time being set back, clients without IPv6, a late upgrade or racing `share` commands, so those fixes rest on their own tests.
