# Default caps: 5 MB a second, and 500 GB a month

**Result.** A volunteer who sets nothing gives at most 5 MB/s and 500 GB a month, which bear 610 users. Before, there was no limit. The figures are reasoned, not measured, and no model run has default caps.

A monthly cap has a price. One user can use it up, and the home then gets a successor, so the censor learns a second relay for its puzzle ([161](161-ways-round-the-new-defences.md)). That used to apply only to
volunteers who chose a cap, and now applies to most. The cap on rate makes it slow.

| rate, month | users borne | the line sees | the censor uses it up in |
|---|---|---|---|
| none | any | anything: a surprise bill | never |
| 2 MB/s, 100 GB | 186: under the largest homes | 200 GB | 14 hours |
| 5 MB/s, none | 610 | up to 26 TB | never |
| **5 MB/s, 500 GB** | 610 | 1 TB, a common allowance | 28 hours, and 500 GB for each relay |

A home is refilled once a day in the long run anyway, so this is no faster than knocking relays offline. Doing it to 5,000 relays at once takes 200 Gbit/s.

Not tried: slowing the relay as its allowance runs low, so that it never rests. That would close the attack, and is the next thing to build if a censor pays for it.

The demo, a standalone server's own relay, the benchmarks and the outsider's networks lift both caps, so their workloads are unchanged.
