# One relay in service, a quarter in reserve, cohorts of 64

**Problem.** Each of these trades relays known against people cut off and against load.

**Method.** One seed, with turnover, at 23c5a30, which has the variants: `varnia sweep --seeds 1 --turnover 0.01 --settings JSON`
on `enumeration.toml`, `reach/6-knock-out.toml` and `flash-crowd.toml` (modelled). Load is users on a relay, p99.

| settings | first strike: known, served | knock-out: known | crowd: load, least reserve |
|---|---|---|---|
| shipped | 11.5%, 84.7% | 22.7% | 233, 7.4% |
| `{"Pairs":true}`: two relays for a home of twice the size | 21.3%, 71.6% | 31.9% | 448, 2.4% |
| `{"Reserve":1500}` | 11.6%, 86.4% | 19.9% | 344, 2.5% |
| `{"Reserve":4000}` | 11.3%, 81.2% | 22.8% | 238, 19.2% |

**One relay.** A second would spare a user the few seconds of a refill, but each Sybil gets both, and cuts off twice as many.

**A quarter.** A smaller reserve does better against the censor: homes are smaller, and there is less to knock out. But a crowd
after a die-off takes it through its floor. A larger one cuts off more people and carries a crowd no better.

| settings | `ride`: known, load | 5,000 a day with `grind`: known, back within an hour | crowd: load |
|---|---|---|---|
| shipped: 64 homes, filled to the fair load of 67 or more | 6.4%, 114 | 5.9%, 99.5% | 233 |
| `{"Width":8}` | 6.4%, 114 | 5.2%, 94.7% | 226 |
| `{"Width":250}` | 6.3%, 115 | 6.4%, 99.8% | 233 |
| `{"MinHome":150}` | 7.1%, 152 | 5.9%, 99.4% | 263 |

**Width** matters little to the censor. It matters to a crowd: a cohort must last while the next one's relays register, and 8 homes
would last a third of a second at 1,700 re-hops a second. **Larger homes** bought nothing, so a home's size stays whatever keeps the
reserve at a quarter, and up to three times that as relays run short.

**Knock-outs.** The design's budget of refills could not hold this row: a burst large enough for honest churn shows a Sybil three
relays in a minute. So a home with two relays that went silent within the hour is refilled only from a small common budget, and
otherwise its members re-hop. That gives two relays for each Sybil.
