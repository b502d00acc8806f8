# The model's tables at d4b81a6

These are the full tables that docs/threat-model.md had at 3bf9b2c, with each target and predicted bound. That page now has a selection.

## Results

All are from the model: the shipped seating, with 2,000,000 clients, 40,000 relays of which a fifth leave daily, and 10,000 nodes, 2% hostile. One user in a hundred
is replaced each day. A puzzle takes 30 s. An ask is *held* if it connects within a minute and still has a relay ten minutes later. *Served* is the share of clients whose relay works, so it counts against
us those who are cut off and have not asked yet. *Load* is the 99th percentile of users on a relay, at its worst.

![Relays known over 30 days, under three designs](../docs/enumeration.svg)

Worst of five seeds, over 30 days, at d4b81a6, where everyone asks once a day. The plot is of an earlier seating, with the same peak and a mean of 2.0%.

    go run ./cmd/varnia sweep --turnover 0.01 scenarios/enumeration.toml scenarios/model/reach/*.toml

| censor | target: peak, mean | known: peak, mean | bound: peak, mean | asks held | load | newcomers' wait, p99 |
|---|---|---|---|---|---|---|
| 1 identity | 3 relays | 1 relay | 1 relay | 99.99% | 230 | 52 s |
| 300 | 0.8% | 0.75%, 0.14% | 0.75%, 0.15% | 99.99% | 228 | 52 s |
| 5,000 | 12%, 3% | 11.6%, 2.1% | 11.5%, 2.3% | 99.99% | 195 | 52 s |
| 5,000, and 30% of nodes | 12%, 3% | 11.6%, 2.1% | 11.5%, 2.3% | 99.99% | 195 | 52 s |
| 5,000 with `ride`, `cry_wolf`, `time_shift` | 12%, 3% | 6.8%, 1.3% | 12.3%, 2.7% | 99.89% | 209 | 52 s |
| 5,000, silent for 14 days | 12.5%, 8% | 11.6%, 7.4% | 11.5%, 7.6% | 99.98% | 230 | 52 s |
| 5,000 a day | 20%, 17% | 1.9%, 1.6% | 4.8%, 4.1% | 99.99% | 230 | 93 s |
| the same, as re-hops | 20%, 17% | 0.7%, 0.6% | 4.8%, 4.1% | 99.95% | 229 | 52 s |
| the same, with `grind` | 20%, 17% | 3.5%, 3.1% | 11.3%, 9.7% | 99.89% | 234 | 44 min |
| 1,000,000 in one day | 25%, 12% | 11.8%, 11.7% | 31.7%, 30.1% | 99.99% | 399 | 70 s |
| the same, with `grind` | 25%, 12% | 14.3%, 2.8% | 33.0%, 28.3% | 99.98% | 308 | 3.1 h |
| 5,000 with `knock_out` | 25%, the bound | 23.3%, 4.1% | 23.5%, 5.7% | 99.99% | 204 | 52 s |

**Read these with their costs.** 11.6% of all relays is about 15.5% of those in service, so a first strike cuts off 15.5% of users until
they re-hop. Hostile nodes add nothing in the model by construction: that they hold only ciphertext is checked in
[live runs](../docs/promises.md). **New homes are large even in calm times:** old ones thin out, the reserve runs a little short, and the newest relays then carry about 230 users.
With no censor the load is 301 if the population doubles in a week, and 293 if a fifth of the relays flap; under 0.01% of asks then take a minute.

**People who seldom ask.** Here 40% ask daily, 30% every three days, 20% weekly and 10% monthly, and the figures cover the last weeks of two to four months. Each is the
worst of five seeds in a tenth of Varnia at d4b81a6, and then in brackets one seed at full size. Budgets are given at full size.

    go run ./cmd/varnia sweep scenarios/model/habits/*.toml

| censor | target: held, mean known | asks held | mean known | newcomers' wait, p95 | a phone's puzzles in a day: mean, p99 |
|---|---|---|---|---|---|
| `siege`: waves of blocks, and it follows people | 99%, 35% | 99.76% (99.76%) | 30.0% (30.1%) | 46 s (46 s) | 105 s, 30 min |
| `daily`: 5,000 a day | 99.9%, 5.5% | 99.99% (99.99%) | 3.3% (2.6%) | 84 s (84 s) | 3 s, 85 s |
| `grind`: the same, on the cheapest relays | 99%, 11% | 99.42% (99.88%) | 8.8% (5.6%) | 45 min (13 min) | 36 s, 20 min |
| `grind-squat`: the same, in bursts, and it keeps its homes | 99%, 11% | 99.99% (99.99%) | 9.3% (7.3%) | 47 s (46 s) | 3 s, 77 s |
| `flood`: 200,000 a day, on the cheapest relays | 99%, 28% | 99.76% (99.30%) | 16.0% (14.5%) | 3.8 h (3.6 h) | 126 s, 97 min |
| `flood-shadow`: the same, to shut people out | 99%, 28% | 99.08% (99.01%) | 15.7% (12.7%) | **22 h** (**22 h**) | 174 s, 2.3 h |
| `flood-squat`: the same, in bursts, and it keeps its homes | 99%, 28% | 99.98% (99.98%) | **76.3% (41.6%)** | 72 s (12 min) | 3 s, 79 s |

The targets for newcomers are an hour under `grind`, and four hours under `flood`. **With 200,000 puzzles a day the censor's best answers beat the targets:** it can keep newcomers waiting, or know
two relays in five. At full size the squatter is stopped by the council's memory for identities, which closes the first rung. No phone worked over four hours in a day.

Other designs in the same model (`--baseline ring` and `--baseline rotating`, one seed, no turnover, at e956e32), as peak / mean known, and
served on day 30:

| censor | Hopscotch | fixed ring, k = 3 | new relays every epoch |
|---|---|---|---|
| 300 identities | 0.75% / 0.15%, 100% | 3.3% / 3.1%, 98% | 35% / 30%, 95% |
| 5,000 | 11.5% / 2.0%, 100% | 40% / 39%, 70% | 93% / 90%, 17% |
| 5,000 a day | 4.4% / 2.4%, 100% | 99.7% / 90%, 0.2% | 100% / 97%, 0% |

The ring gives away 30% at first, and more as relays come and go. Its users cannot re-hop.

## Where it fails

One seed each, from `scenarios/model/attacks`, at d4b81a6.

| attack | known, peak | mean | asks held | served, worst | at the end | load |
|---|---|---|---|---|---|---|
| `paced`: 5,000 over 25 silent days | 5.9% | 3.3% | 99.98% | 81.6% | 99.8% | 236 |
| `sleeper`: 500 a day, silent for 180 of 210 days | 58.0% | 28.9% | 99.98% | 21.1% | 99.7% | 246 |
| `hostile-relays`: one relay in eleven | 0% | 0% | 99.96% | 91.0% | 95.9% | 114 |
| `follow-one`: one identity | 0.01% | 0.002% | 99.99% | 99.9% | 100.0% | 230 |
| `follow`: 5,000 identities | **37.0%** | 28.3% | **92.4%** | 84.6% | 99.7% | 310 |
| `knock-out-silent`: for a minute, never blocking | 23.2% | 20.2% | 99.79% | 85.4% | 99.9% | 240 |
| `knock-out-long`: for 12 hours at a time | 35.9% | 11.8% | 99.97% | 85.2% | 99.5% | 495 |
| `everything`: silent for 60 of 90 days | 63.6% | 17.9% | **79.9%** | 46.6% | 59.8% | 1,323 |
| `fakes-few-networks`: 10,000 addresses in four /16s | 0% | 0% | 99.98% | 99.4% | 99.6% | 216 |
| `fakes-many-networks`: in 10,000 /16s | 0% | 0% | 99.98% | 95.4% | 99.9% | 128 |
| `ingress-one-operator`: four flooded at a time | 11.5% | 8.9% | 99.24% | 74.0% | 99.0% | 246 |
| `ingress-all`: all of them for an hour, in a tenth of Varnia | 11.5% | 11.4% | 99.50% | 0% | 99.9% | 198 |
