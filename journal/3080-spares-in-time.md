# 3080: A spare in time for the next block

**Result.** A client begins its next spare 1 to 6 minutes after a move if it has none, or has had three homes in a week. Otherwise it begins within an hour.
Where the same people are blocked every half hour, the moves that wait for a puzzle fall from 65% to 10%.
**No censor gains against the threat model's tables. Against the client as it really was, one that follows people does:** see [below](#what-a-censor-gains).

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
| **and minutes after three homes in a week** | **9.8%** | **92.2%** | **2.8%** | **629 s** | 71.2%, 27.5% |
| that, with the costly spare first | 48.0% | 69.2% | 16.0% | 3,330 s | 70.6%, 27.5% |
| that, with the costly one after one cheap one | 15.8% | 89.2% | 4.6% | 1,021 s | 71.0%, 27.5% |
| at once, as the model had it (2) | 5.5% | 94.2% | 1.8% | 788 s | 71.1%, 27.6% |

Spares cost phones less than having none, since a move without one must pay the costly rung. The share of the processor is as it was: one core, for at most an hour a day, and only the first spare on a battery.

## What a censor gains

Known, peak and mean, in percent; then asks held. The last column has [2680](2680-second-rounds.md)'s means over seeds, from the model that made spares at once.

| censor | as shipped | now | costly spare first | as published |
|---|---|---|---|---|
| `habits-siege` | 41.9, 31.6; 92.6 | 39.1, 30.4; 99.8 | 44.5, 33.4; 91.2 | |
| `blind-waves` | 52.0, 32.9; 99.4 | 52.1, 33.3; 99.9 | | 52.0, 33.0 |
| `habits-flood` | 17.2, 16.3; 99.8 | 17.4, 16.3; 99.8 | | |
| `habits-daily` | 4.5, 3.3; 99.99 | 4.7, 3.3; 99.98 | | |
| `habits-grind` | 8.8, 8.2; 99.5 | 9.2, **8.4**; 99.5 | 8.7, 8.1; 99.4 | 9.2, 8.6 |
| `followed` | 7.4, 4.9; 99.3 | 6.9, **6.1**; 99.9 | 10.8, 4.3; 99.2 | 6.8, 6.1 |

In `followed` the mean is 1.2 points higher than with the old rest, and the peak half a point lower. People who had no spare were forced up the ladder, and so left the follower behind, at the price of hours without a relay: 9% of the stranded had none after an hour, and now none is.
That was an accident of short visits. An app that stays open had its spares within hours, and the model has only visits of ten minutes.
Making the costly spare first keeps that mean down, but has the highest peak and leaves half of moves without a spare. No rule that we tried was best in every column. We took the one that the published tables describe.

**Timing.** The old rest hid which identity a voucher followed. A spare is now tied to its owner by [arming](2590-tickets.md) within minutes anyway. It still matters for one that is given away, and the threat model already allows that a member can tell who invited by timing.

## What the person is told

- **The next puzzle's time** is the last puzzle's time for a hash, which the wallet keeps, times the present bid. Timing a hash at each launch would cost a wave's clients more than their move.
- **The lifeline's balance** comes in each answer. The front reads answers, and an exact balance would let it follow a pass from one address to the next, so it is rounded to 8 MB until the last 8. Counting in the client would have needed an account for each lifeline in the wallet, and cannot know the day's budget.
