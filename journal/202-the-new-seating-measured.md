# The new seating, measured

The model, at full scale, with turnover, and one set of settings: `varnia sweep --turnover 0.01`. *Before* is one seed at 0106595, against the older
censor ([201](201-a-ladder.md)). *After* is the worst of so many seeds.

| censor | seeds | before | after | target | |
|---|---|---|---|---|---|
| `siege-without-follow`: served on day 60; back within an hour; mean known | 5 | 78.7%; 54%; 10.2% | **96.8%**; 100%; 9.7% | 97%; 99%; 11% | served is missed |
| `siege`: the same | 5 | 31.5%; 28%; 19.2% | **75.6%**; 100%; 34.2% | 85%; 95%; 35% | served is missed |
| `sleeper`: known; cut off | 2 | 60.5%; 81.6% | 6.8%; 10.2% | 15%; 25% | met |
| `sleeper-saves`: the same | 5 | not run | **15.5%**; 12.1% | 15%; 25% | known is missed |
| `flood`: newcomers' wait, p95; served | 5 | never; 69.6% | 3.8 h; 99.3% | a day; 97% | met |
| `everything`: served at the end | 1 | 41.0% | **59.2%** | 80% | missed |

The rows of [the threat model's table](../docs/threat-model.md#results) meet their targets, but on one or two seeds, and only with turnover.
`varnia predict` gives 5.1% for daily buying where the model gives 4.8%, 11.7% for 9.5% with `grind`, and 5.1% for 1.2% as re-hops.

Two small changes came after the first runs. A newcomer is now given a blocked home if the first rung is bought up, which brought their p99 under plain
daily buying from 819 s back to 93 s. The rows with daily buying, floods, a million puzzles or `sleeper-saves` were run after that; `sleeper`, `everything`, the
first seed of each siege and of the other rows, before it. All were run before a change to how a cohort is widened for a carrier.

A third came last. `follow` showed newcomers waiting 6.8 hours at p99: people who had left their home to queue with a dear voucher were taken for newcomers
when they spent a cheap one, and brought their followers with them. They now count as blocked, and newcomers wait 52 s. One seed of both sieges, `flood`,
`flood-shadow` and the two rows with `grind` was run again, and the figures in these tables moved by half a point at most. `everything` was not, and may have changed.

**The saver's best answer.** Peak known, by the days for which it spends and the puzzles that it gives for a relay: 13.2% (12, 8), 15.1% (20, 8), 8.9% (30, 6).
At a quarter of Varnia six plans gave 12.1% to 15.9%. The search was coarse, so a better plan may exist. Its relays hold few people: it knows 15%, and cuts off 12%.

**Honest people.** In calm times a phone spends 23 s a day, and 0.02% lapse each day. In `calm/absences` a tenth stay away for a month, and then everyone for a
week: the first ask afterwards takes 4.2 s at p99. Where people ask only every other day (`calm/doubling`), 0.7% lapse each day, and 97.8% count as
served, since the model takes those whose last relay has died to be cut off until they ask. In the siege newcomers wait 53 s at p99, and the
followed spend minutes a day on puzzles in the background: 275 s a day over all phones.

**Live.** The second client's `dues` shows an identity lapse beside one that pays, and the real client keep its home for 26 epochs. It catches a build that gives
keys beyond what was paid. 20 million identities take 33 bytes each, and a re-hop among them 10 µs (`BenchmarkTwentyMillion`). No live run had a flood, or a
client above the first dear rung.

## What got worse

| | before | after |
|---|---|---|
| 5,000 a day with `grind`: peak known; newcomers' p99 | 5.7%; 43 min | 9.5%; 50 min |
| a million in a day with `grind`: peak known | 10.5% | 22.0% |
| `flood`: mean known | 17.0% | 30.6% |
| `follow`: peak known (but 99.4% are served at the end, where 96.7% were) | 20.1% | 33.6% |
| `everything`: peak known; served at the worst | 65.2%; 40.9% | 75.2%; 28.7% |

Those relays are what it costs to let people in. `flood-late`, which blocks a day late so that people climb slowly, leaves 88.5% served on day 30,
and only 28% of newcomers with a relay that still works a day after they came. Each gets another in seconds. It was not run on the old seating.

The package `seating` is 4% longer than it was, and the shipped code about 570 lines: the price controller went, but dues and their keys are new.

## Why the misses, and what to try

- *Without `follow`.* A wave blocks the 300 busiest relays on day 59, and a third of their users have not asked by day 60. Half a percent more wait for a seat. Only
  a more even load helps. A reserve of 22% gained 0.2 points in one run of an earlier version.
- *The siege.* About 10,000 people a day join the followed, and small homes free at most 7 for each relay. By arithmetic, 85% would take some 1,200 relays a day of the 2,000 that
  arrive, and leave about 47% known. So we doubt that both targets can be met. Those who are counted as cut off get a relay in seconds when they ask.
- *The saver.* It gains from the rungs' overdrafts, and from leaving homes so that others open. Not tried: an overdraft of two cohorts, or dues of a puzzle a day.
- *`everything`.* Following keeps every home that a Sybil has once been in, so seven people in ten are cut off when it wakes, and small homes free about one in a hundred a day.
  The fair load falls as those who wait lapse, so the small homes that survive share too little. The model's people also ask ever less often while they wait.
