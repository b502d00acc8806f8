# The ladder alone

**Result.** Five rungs, and a home for a homeful of vouchers, replaced the lanes, their budgets and their price. `seating` went from 2,835 lines to 2,180, with
[five seats](310-five-seats.md). A tenth of Varnia, people of mixed habits; each cell is asks held, and the mean share of relays known.

| | lanes (96af294) | dues and a ladder (f12a0c8) | **the ladder alone**, worst of five seeds |
|---|---|---|---|
| `habits-siege` | 60%, 21% | 100%, 35% | 99.75%, 30.0% |
| `habits-daily` | 100%, 2% | 99%, 11% | 99.99%, 3.4% |
| `habits-grind` | 99%, 5% | 69%, 8% | 99.40%, 9.2% |
| `habits-flood` | 38%, 57% | 78%, 14% | 99.71%, 26.6% |

The first two columns are a review's, with its own instruments, and each design faced a `grind` written for it.

**Problem.** The lanes' limits stranded more people than the attacks did. [Dues](200-dues-and-a-ladder-wait-in-history.md) hurt people who seldom ask: they lapse, and keep passing through open homes, where the Sybils are.

**Simpler than f12a0c8's ladder.**
- *No cohorts.* A rung keeps a number of homes with room open, and replaces each as it fills. One ordered set of flaws chooses among them. Standby cohorts, quorums, widening and the floor went.
- *Nobody queues while any home is open.* A voucher takes a spoiled home sooner than wait, and its owner climbs if that fails.
- *One rule for the client,* in `proto/ladder`, which the model and the client both run. Only a third home in a week calls for a dear spare, so one mistake costs one cheap voucher.
  The cap is four hours a day, because climbing the whole ladder takes 2.8.

**Special cases, tried without their code.**

| | |
|---|---|
| a tiny network's own cohorts, sealing, last resort and successors | gone. In the trial `three-relays` everyone connected, with a p99 of 4.8 s |
| a restore retiring every home | gone: a restored home has no free seat in any case |
| a restored home with no known members keeping its relay | **kept.** Without it the trial `restore` had 70 violations: people who joined an open home after the copy lost their relay |

**The censor's best answer is not `grind`.** `grind` buys whichever relay is cheapest now. With the same puzzles, `squat` fills homes by itself and keeps them, and knows 18.5% and 76.3%
where `grind` knows 9.2% and 26.6%. `shadow` spends on shutting newcomers out: their p95 is 45 hours, and 98.0% of asks hold. We found no answer to squatting but dues.
An early full-size flood showed 0.5% known. That was the model's censor standing before a rung with no memory left, and it was mended.

**At full size the flood is then lost:** 83.6% of asks held, 74.7% served at the end, 1.5% known, and newcomers' p95 never (one seed). The tenth hides it, since both have room for 16 million identities.
Honest people alone made over 8 million, as each step of a climb is remembered for 90 days. So we take the cause to be that memory, though the count was not traced.
Not tried: forgetting an identity that has moved once its voucher has expired, or f12a0c8's room for 48 million.

**On real processes** (`flood-and-climb`, cheap puzzles, one run): the censor bought two vouchers a second on both cheap rungs, and blocked at once. All 40 newcomers connected, with a p99 of 7.5 s; 20 bought
a dear voucher, and none spent over three. It knew 19.5% of 200 relays, most of that the two overdrafts. No promise was violated. No live client has gone above the first dear rung.

**Not tried.** Other efforts than 16, 64 and 256. Sharing successors more eagerly in calm times, which should keep new homes nearer the fair load.
