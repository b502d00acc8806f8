# Four ways to pay by mistake

**Result.** With the rule that a voucher is spent only for a relay that was steady while the client failed, `blips` spent no voucher. But `quick-restarts`
failed in 6 runs of 17, on eight cores with a load of 50 to 100. There were four causes. With all mended it passed 10 runs of 10, two at a time, at a load of 57 to 121, and 10 more at c350b65.

| cause | seen | mended by |
|---|---|---|
| A relay with a wrong clock takes 2.3 s to reattach, and is found gone after 1.1 s. The reserve restarts too, so the home is vacant | 15 vouchers, in 1 run of 4 | for 5 s after a relay goes, a complaint can bring a successor but not spend its offer |
| A complaint with no offer is answered Blocked from a word 0.3 s old. The client pays on that 2.5 s later, while the relay is warming up | in each of 3 runs | Blocked is a reason to pay only if the failure was already worth an offer |
| The same old word spends an offer, if the line is quick enough to prove silence in under 0.3 s | the simulation, at 53 ms | the relay must have been heard after the failure |
| A busy relay answers over `udp` 50 to 500 ms late. One false complaint starts the watch, and the next late dial pays | 1 voucher, in 2 runs of 10 | `hasty` |

**The last is a trade.** A SYN is answered by the kernel, and a `udp` flight by the relay's process, so a margin of a sixteenth of a round trip proves little.

| option | |
|---|---|
| Give every `udp` dial 0.4 s more | Half of all blocked people wait 1.7 s, so that is the crowd's p99. By arithmetic; not built |
| Leave it | One ask in 10,000 pays, on a starved machine. Anyone in a home can start the watch for nothing |
| **A first complaint is hasty, and believed only if someone has just paid to leave** | Chosen. Only the first to leave a relay gives it the 0.4 s. It costs a flag, and a set of homes in each member's memory |

**What it costs.** In `brief/rush` those who follow someone out of a blocked home wait 1.24 s at the median, and the first to leave 2.4 s. So does anyone who complains before the first has
paid. There they are 1.7% of the crowd, and the p99 is 2.1 s where it was 1.5. That scenario has six times `flash-crowd`'s rate for a tenth of the time, so it no longer stands in for it.
In the first quarter of `flash-crowd`'s first crowd they are 2.5%, and wait 2.0 s; 99 in 100 of the rest wait under 1.33 s. A home has only one first leaver, so counting the rest
four times gives 1.38 s for the whole crowd. That is an estimate, and any more first leavers would make it 2 s.

A relay that ignores pings and talks seldom is not steady until its portal finds it deaf. So the first to leave one waits 5 to 11 s, and the p99 of `trapped` rose from 3.6 to 4.8 s.

**Wrong guess.** That the margin on `udp` was the whole of it. It was the rarest of the four.
