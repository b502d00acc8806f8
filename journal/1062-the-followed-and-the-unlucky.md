# The followed and the unlucky

**Result.** At high churn, someone who leaves a dead relay that nobody found blocked is placed with newcomers, not movers. And relays on probation count towards the reserve. In `followed` the censor now knows
7.9% of relays on average, not 23.2%, and 93.3% of people are served at the end, not 83.1% (worst of three seeds; the targets were 12% and 93%). At full size, with one seed and before the condition on churn, it was 8.2% and 93.0%. The unluckiest 1% solve puzzles for 30 minutes a day, not 50.

**The cause.** We guessed that followed people carry the censor into movers' homes. They do, but that alone would fade. We counted how each person first came to be blocked:

| | before | after |
|---|---|---|
| their home had a Sybil | 23,121 | 23,311 |
| they shared a successor or a first home with followed people | 6,369 | 4,401 |
| **they had left a dead relay, and were placed among followed people** | 87,233 | 9,338 |

At 60% churn homes often run out of seats, so about 2,000 people a day moved for no fault of the censor's, and it gained nearly all of them.

**Designs.** One seed, with a 30 s tick for speed. They are a patch in baa77a4a.

| design | mean known | served at the end | users on a relay, p99 |
|---|---|---|---|
| as it was | 22.2% | 83.6% | 212 |
| *settle*: movers' homes share no successor for two days | 23.1% | 83.6% | 215 |
| *young*: all relays on probation count as reserve | 25.8% | 85.4% | 131 |
| *apart* | 10.2% | 91.8% | 213 |
| apart, settle | 10.4% | 91.9% | 213 |
| apart, sharing only to the fair load | 8.7% | 92.8% | 277 |
| the same, and settle | 8.4% | 92.9% | 277 |
| apart, never sharing | 3.4% | 93.2% | 645 |
| apart, young | 7.5% | 95.0% | 108 |
| the same, and settle | 6.8% | 95.0% | 109 |
| **apart, and young only beyond the expected twentieth** | 7.8% | 93.7% | 151 |
| the same, and settle | 8.0% | 93.4% | 151 |
| homes of 16 on every rung but the newcomers', and settle | 8.7% | 96.9% | 284 |

Counting all young relays does better here, but it would put five points more of an ordinary network in service, where a patient censor finds them. Small homes on a cheap rung serve the most people, but make
a relay four times cheaper to buy, and the censor knew 23% on day 10. Neither was run against other censors.

**The exception.** A flash crowd after many deaths put 402 people in a newcomers' home, since those grow larger when the reserve is short. So the rule lapses while they are larger than movers'. A censor that floods
the newcomers' rung can bring that about; with following too, that was not run.

**A censor that adapts** knocks its relays out, so that followed people seem merely unlucky. It gets 15.4% with 89.4% served, against 27.2% and 80.4% before. Among NATs (`nat-followed`) the figures are 8.8% and 92.5%.

**Read "at the end" with care.** It is sampled a day after a wave. Just after each wave, 84 to 88% are served, against 54 to 65% before.

**The other censors.** One seed each, with *apart* in force at any churn. The earlier figures are the threat model's, but for the last two, which were run again in a tenth of Varnia.

| censor | known before: peak, mean | after |
|---|---|---|
| 5,000 identities | 11.6%, 2.1% | 11.5%, 2.0% |
| with `knock_out` | 23.3%, 4.1% | 23.2%, 4.0% |
| 5,000 a day, with `grind` | 3.5%, 3.1% | 3.3%, 2.9% |
| 1,000,000 in a day | 11.8%, 11.7% | 11.8%, 11.6% |
| with `grind` | 14.3%, 2.8% | 14.2%, 2.7% |
| `follow` | 37.0%, 28.3% | 37.2%, 28.4% |
| `knock-out-silent` | 23.2%, 20.2% | 23.2%, 20.4% |
| `knock-out-long` | 35.9%, 11.8% | 35.8%, 11.7% |
| `hostile-relays`, served: worst, final | 91.0%, 95.9% | 91.0%, 96.0% |
| the six `habits`, means | 30.0, 8.8, 9.3, 16.0, 15.7, 76.3% | 30.0, 8.6, 8.2, 15.9, 15.3, 76.5% |
| `everything`, a tenth | 76.5%, 35.0% | 77.9%, 35.2% |
| `sleeper`, a tenth | 57.7%, 29.2% | **61.2%**, 30.8%; 60.9% with another seed |

The sleeper buys only newcomers' homes, and now found the unlucky there too. At that churn the rule gained nothing against followers, so **it applies only while over a tenth of relays are on probation.**
The sleeper is then back at 57.5% and 29.2%, and `followed` is unchanged. The other rows were not run again. A censor can pass that threshold itself, with new fake relays of about 6% of all.
