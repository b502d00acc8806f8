# How large a new home is

**Result.** A homeful is the fair load, and grows as soon as the reserve is short: three times when a quarter is missing. For people who were blocked it
stops there, until a third of the reserve is left. Successors are shared more slowly, in inverse proportion to their own carrier's reserve.

**Problem.** With no budgets, the size of a home is all that stands between a flood and the reserve. But a wave of blocks drains the reserve too, and those people should not be crowded.

**Options.** A tenth of Varnia, one seed. *Short* is the comfortable reserve over the actual one. The cells are the mean share known, but for the last: the most
users on a relay in `TestFlashCrowd`, whose limit is 400. The rivals are in 7cb87be and 69e0ed6.

| new homes grow by | sharing grows by | a million puzzles in a day (target 12) | `habits-flood` (28) | `habits-siege` (35) | a crowd's load |
|---|---|---|---|---|---|
| short | the same | 17.6 | 30.1 | 33.6 | not run |
| short³ | the same | 14.0 | 29.9 | 33.4 | not run |
| short³ | short | 11.4 | 27.4 | 30.3 | **867** |
| short³ for newcomers, short for others | short | 11.4 | 28.9 | **36.5** | 280 |
| steeply, to three times | short | 12.5; with turnover 14.0 | 25.8 | 30.3 | 375 |
| **the same, with no ceiling for newcomers** | short | with turnover 12.1 | 26.6 at worst | 30.0 at worst | 375 |

When sharing grew as fast as new homes did, everybody's successors were packed to refill the reserve, and the flood went on buying small homes.
The last row costs honest people little: when the population doubles in a week, the load at p99 is 296 against 287.

**Wrong guesses.**
- That inverse growth keeps the last relays. Ten times the population took them all, since the reserve then decays exponentially. Hence the inverse square at the end.
- That sharing could go by the whole reserve. In `recurring-block` one carrier's ran out, and relays had over 1,000 users.
- That an overdraft of an eighth of a rung's width an epoch was harmless. Halving it took `habits-grind` from 14.1% to 10.3%, together with a shorter list of open homes.

**Taken out, since no figure moved:** sharing successors across an operator's portals, and a rule that homes share only after two days.

**Operators.** Each now has the same chance at a new home, in place of a capped share of the networks. That is simpler and gives an inventor a fifth of the draws among five, where it had a third.
But it does not mend [230](230-what-one-portal-can-invent.md): 30,000 invented relays still count as capacity, and the honest reserves run out.

| people at the inventor's operator, from 20% | day 5 | day 20 | day 30 | day 50 |
|---|---|---|---|---|
| the lanes | 22% | 27% | 35% | 45% |
| the ladder, with the cap | 22% | 27% | 34% | 44% |
| the ladder, with equal chances | 20% | 28% | 34% | 44% |
