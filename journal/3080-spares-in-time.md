# 3080: A spare in time for the next block

**Result.** A client that has had two homes within about six hours, and has not climbed, begins its next spare after 1 to 6 minutes. All others rest as before.
Where the same people are blocked every half hour, the moves that wait for a puzzle fall from 65% to 18%. A wider rule did better for people, but helped two censors, and was [narrowed](#the-rule-that-we-kept). Under the narrow rule [no censor gains](#the-follower-again), though eight seeds had suggested that a follower does.

**Problem.** With no spare, three blocks in a row cost a user 23, 98 and 301 s, and would cost a phone 8, 32 and 128 minutes. The cause was one line. Every move, and every voucher, put the next puzzle off by 30 to 210 minutes.
So whoever was blocked more often than that never had a spare again, and an app that is open for ten minutes earned none in the visit in which it moved.
The model did not have that line. Its phones made their spares at once, so it could not show the fault, and all its tables assume a client that we did not ship.

**The limit.** A member checks a voucher in 50 ms, on half of its cores, so one of eight cores checks 80 a second. The country's 80,000 movers need 1,000 s of that. They cannot all be served in minutes, and most need not be, since they have a second spare.
The 6% who moved twice have none, and make 16 a second over five minutes. The first minute is left to the wave.

## Options

The model now rests as the client does, by the same function. `attacks/blocked-often.toml` is new. Each figure is the worst of three seeds, or of two where marked.

| `blocked-often` | moves without a spare | asks held | over a minute | a phone's day of puzzles, mean | known: peak, mean |
|---|---|---|---|---|---|
| 30 to 210 minutes, as shipped | 65.0% | 59.4% | 22.7% | 4,036 s | 71.0%, 27.4% |
| minutes with no spare, else an hour (2) | 15.1% | 89.5% | 4.3% | 865 s | 70.8%, 27.5% |
| and minutes after three homes in a week: the wide rule | 9.8% | 92.2% | 2.8% | 629 s | 71.2%, 27.5% |
| that, with the costly spare first | 48.0% | 69.2% | 16.0% | 3,330 s | 70.6%, 27.5% |
| that, with the costly one after one cheap one | 15.8% | 89.2% | 4.6% | 1,021 s | 71.0%, 27.5% |
| at once, as the model had it (2) | 5.5% | 94.2% | 1.8% | 788 s | 71.1%, 27.6% |

Spares cost phones less than having none, since a move without one must pay the costly rung. The share of the processor is as it was: one core, for at most an hour a day, and only the first spare on a battery.

## What a censor gains

Known, peak and mean, in percent; then asks held. The last column has [2680](2680-second-rounds.md)'s means over seeds, from the model that made spares at once.

| censor | as shipped | the wide rule | costly spare first | as published |
|---|---|---|---|---|
| `habits-siege` | 41.9, 31.6; 92.6 | 39.1, 30.4; 99.8 | 44.5, 33.4; 91.2 | |
| `blind-waves` | 52.0, 32.9; 99.4 | 52.1, 33.3; 99.9 | | 52.0, 33.0 |
| `habits-flood` | 17.2, 16.3; 99.8 | 17.4, 16.3; 99.8 | | |
| `habits-daily` | 4.5, 3.3; 99.99 | 4.7, 3.3; 99.98 | | |
| `habits-grind` | 8.8, 8.2; 99.5 | 9.2, **8.4**; 99.5 | 8.7, 8.1; 99.4 | 9.2, 8.6 |
| `followed` | 7.4, 4.9; 99.3 | 6.9, **6.1**; 99.9 | 10.8, 4.3; 99.2 | 6.8, 6.1 |

In `followed` the mean is 1.2 points higher than with the old rest, and the peak half a point lower. People who had no spare were forced up the ladder, and so left the follower behind, at the price of hours without a relay: 9% of the stranded had none after an hour, and under the wide rule none was.
That was an accident of short visits. An app that stays open had its spares within hours, and the model has only visits of ten minutes.
Making the costly spare first keeps that mean down, but has the highest peak and leaves half of moves without a spare. No rule that we tried was best in every column. 

## The rule that we kept

The wide rule was merged first, on the ground that the published tables assume prompt spares. A model that reviewed it objected: against the client that people run, a follower knows a quarter more relays, and we do not buy a shorter wait with those. It is in the history as "Make good a spent spare within minutes, and tell of puzzles' time and the lifeline's balance".
The follower's gain came from people who are blocked a day apart, and the users' from those blocked hours apart. So the rule can tell them apart. These are the worst of three seeds, on later seating than the above.

| hurry after | `blocked-often`: no spare; asks held; known, mean | `habits-grind`: known, peak and mean | `followed` |
|---|---|---|---|
| nothing | 65.3%; 59.2%; 27.5% | 8.75%, 8.19% | 7.4%, 4.88% |
| two homes within an epoch or the next | 11.2%; 92.5%; 27.6% | **9.7%, 9.1%** | 7.4%, 4.85% |
| that, and three in a week | 33.4%; 79.8%; 27.6% | **9.4%, 8.66%** | |
| that, and a cheap voucher | 64.1%; 59.2%; 27.4% | 8.75%, 8.19% | |
| **two, and no costly voucher this week** | **17.6%; 87.7%; 27.5%** | 8.7%, 8.14% | 7.9%, 5.3% |

The grinder gains when people who have climbed get cheap spares again, and spend them on the rungs that it holds. Under the last row `habits-siege` and `blind-waves` gained nothing: their means were 31.4% and 32.8%, against 31.6% and 33.2%.

**A follower seemed still to gain a little.** Over eight more seeds of `followed`, the mean rose from 4.56 ± 0.07% to 4.80 ± 0.09%, and the peak from 7.0% to 7.5%. That is a fifth of the wide rule's gain, and the mean is under the published 6.1%. No rule that helped people gained it nothing.

**A slip.** The rests were first drawn from the model's one random stream, which gave every seed another world, and failed `TestFirstStrike`. With a stream of their own, ten seeds of that test give just what they gave before. The figures here are from before that.

**What it leaves.** Someone who is blocked daily, and opens the app for ten minutes, still has no spare for a quarter to a third of their moves. So the threat model's tables, which made spares at once, overstate asks held for such people: 92.6% in `habits-siege`, against 99.8%.

**Timing.** The old rest hid which identity a voucher followed. A spare is now tied to its owner by [arming](2590-tickets.md) within minutes anyway. It still matters for one that is given away, and the threat model already allows that a member can tell who invited by timing.

## The follower again

A revealed relay is not ours to trade, so we looked for a rule under which the follower gains nothing, and reran the two ends beside it on fresh seeds. The model was patched to choose the rule, at fee3cec7.

| hurry if the last home lasted | `blocked-often`, the worse of two seeds: no spare; asks held |
|---|---|
| never | 64.4%; 60.2% |
| 10 minutes to 2 hours | 48.3%; 70.3% |
| under 2 hours | 41.7%; 73.5% |
| 10 to 210 minutes, where a shorter one changes nothing | 34.2%; 78.4% |
| **under one or two epochs, as kept** | **16.7%; 88.2%** |

| `followed`: the mean share known, and its standard error | never | as kept | 10 to 210 minutes |
|---|---|---|---|
| the eight seeds above | 4.56 ± 0.07% | 4.80 ± 0.09% | |
| seeds 101 to 112 | 4.90 ± 0.09% | 4.75 ± 0.07% | 4.71 ± 0.06% |
| seeds 201 to 224 | 4.73 ± 0.04% | 4.75 ± 0.04% | |
| all 44 | 4.74% | 4.76% | |

The second row had the opposite sign, so we fixed the third's size before running it. Over all 44 the difference is 0.02 points, with a standard error of about 0.05. The mean peak over the last 36 is 7.45% without the rule, and 7.36% with it.
**So the quarter point was chance, or belonged to the model's older random stream.** We had taken two standard errors for a finding, after looking at many rules and censors. A gain of up to about a tenth of a point would not show even now. The rule stays as it is, and the narrower ones were never merged.

## What the person is told

- **The next puzzle's time** is the last puzzle's time for a hash, which the wallet keeps, times the present bid. Timing a hash at each launch would cost a wave's clients more than their move.
- **The lifeline's balance** comes in each answer. The front reads answers, and an exact balance would let it follow a pass from one address to the next, so it is rounded to 8 MB until the last 8. Counting in the client would have needed an account for each lifeline in the wallet, and cannot know the day's budget.
