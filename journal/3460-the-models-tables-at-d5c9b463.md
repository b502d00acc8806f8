# 3460: The model's tables at d5c9b463

**Result.** The round's changes to seating left the censor about where it was. The one large change is a correction: in `habits-siege` **92.9% of asks hold, and not 99.8%,** because the model's phones now [rest between spares](3080-spares-in-time.md) as the client does.

**Problem.** The threat model's tables were from d4b81a6 and c16a9030. Since then homes have gained short seats and tried homes, people who come late skip the 5 s, and the model has stopped making spares at once. A reader could not know that the figures still held.

**Method.** The threat model's commands, for the rows that it shows, with each scenario's own seed. Five seeds did not fit: a month at full size takes 3.6 minutes of a core, and `sleeper` over 17.
Most earlier figures were the worst of five or three seeds, so a small fall below is no gain. Later commits of the round change seating only for prepared homes and strained portals, and the model has neither. [3250](3250-homes-prepared-for-a-crowd.md) has runs with the first patched in.

| scenario | before: known, peak and mean; held, % | known: peak, mean | asks held | served: worst, final | moves | by mistake | without a spare | users a relay, p99 | newcomers' wait: p95, p99 |
|---|---|---|---|---|---|---|---|---|---|
| `1-three-hundred` | 0.75, 0.14; 99.99 | 0.75%, 0.128% | 99.99% | 99.0%, 100.0% | 22808 | 0 | 0.2% | 233 | 46 s, 52 s |
| `enumeration` | 11.6, 2.1; 99.99 | 11.51%, 2.04% | 99.99% | 84.6%, 100.0% | 307337 | 0 | 0.2% | 199 | 46 s, 52 s |
| `3-silent` | 11.6, 7.4; 99.98 | 11.51%, 7.34% | 99.99% | 86.6%, 100.0% | 268099 | 0 | 0.8% | 230 | 45 s, 52 s |
| `6-knock-out` | 23.3, 4.1; 99.99 | 23.24%, 4.01% | 99.99% | 84.6%, 100.0% | 307213 | 0 | 0.2% | 204 | 46 s, 52 s |
| `4-daily-grind` | 3.5, 3.1; 99.89 | 3.083%, 2.81% | 99.93% | 99.8%, 100.0% | 1239934 | 0 | 99.3% | 233 | 773 s, 953 s |
| `5-million` | 11.8, 11.7; 99.99 | 11.78%, 11.6% | 99.99% | 99.9%, 100.0% | 23431 | 0 | 85.5% | 393 | 49 s, 70 s |
| `5-million-grind` | 14.3, 2.8; 99.98 | 12.07%, 2.32% | 99.98% | 99.8%, 100.0% | 109362 | 0 | 96.9% | 296 | 435 s, 11077 s |
| `sleeper` | 58.0, 28.9; 99.98 | 58.34%, 28.9% | 99.98% | 19.7%, 99.7% | 2206084 | 0 | 29.7% | 246 | 66 s, 80 s |
| `follow` | 37.0, 28.3; 92.4 | 35.24%, 26.8% | 92.73% | 84.6%, 99.8% | 8056514 | 0 | 91.7% | 308 | 45 s, 52 s |
| `knock-out-silent` | 23.2, 20.2; 99.79 | 23.24%, 20.4% | 99.80% | 85.6%, 99.9% | 136029 | 0 | 0.3% | 252 | 46 s, 52 s |
| `knock-out-long` | 35.9, 11.8; 99.97 | 35.88%, 11.7% | 99.97% | 85.2%, 99.5% | 360746 | 0 | 0.3% | 463 | 46 s, 52 s |
| `hostile-relays` | 0, 0; 99.96 | 0%, 0% | 99.94% | 91.0%, 96.0% | 2722394 | 0 | 2.6% | 104 | 47 s, 64 s |
| `blind-waves` |  | 50.7%, 32.7% | 99.49% | 34.0%, 91.5% | 857523 | 0 | 4.8% | 238 | 46 s, 53 s |
| `blocked-often` |  | 71.1%, 27.6% | 89.34% | 34.7%, 39.9% | 574749 | 0 | 15.2% | 985 | 75 s, 86 s |
| `followed` | 9.4, 7.9 | 8.375%, 5.08% | 99.24% | 88.1%, 96.9% | 410275 | 0 | 23.1% | 203 | 45 s, 52 s |
| `nat-followed` | 10.7, 8.8 | 7.65%, 5.46% | 99.14% | 89.1%, 96.4% | 403163 | 0 | 22.7% | 294 | 46 s, 53 s |
| `nat` | 11.7, 0.8 | 11.65%, 0.781% | 99.94% | 86.1%, 99.1% | 56596 | 0 | 1.8% | 218 | 46 s, 52 s |
| `nat-claimed` | 6.5, 0.4 | 6.525%, 0.411% | 99.94% | 83.5%, 98.9% | 63687 | 0 | 1.8% | 209 | 46 s, 52 s |
| `nat-grind` | 1.5, 1.1 | 1.125%, 0.828% | 99.79% | 98.5%, 98.8% | 74475 | 0 | 52.3% | 227 | 2517 s, 3172 s |
| `habits-siege` | mean 30.0; 99.76 | 40.38%, 31.4% | 92.85% | 42.0%, 62.4% | 816480 | 0 | 36.0% | 227 | 46 s, 53 s |
| `habits-grind` | mean 8.8; 99.42 | 8.3%, 7.63% | 99.58% | 98.6%, 98.7% | 589125 | 0 | 99.4% | 230 | 2555 s, 3199 s |
| `habits-grind-squat` | mean 9.3; 99.99 | 9.85%, 9.03% | 99.98% | 97.0%, 97.1% | 125229 | 0 | 96.4% | 229 | 47 s, 58 s |
| `habits-flood` | mean 16.0; 99.76 | 16.4%, 15.5% | 99.84% | 99.6%, 99.8% | 725540 | 0 | 99.9% | 234 | 13704 s, 63826 s |
| `habits-flood-shadow` | mean 15.7; 99.08 | 15.72%, 15.1% | 99.08% | 98.1%, 98.1% | 852446 | 0 | 99.9% | 120 | 77699 s, never |
| `habits-flood-squat` | mean 76.3; 99.98 | 78.38%, 76.6% | 99.98% | 95.1%, 96.1% | 162041 | 0 | 96.7% | 2570 | 70 s, 83 s |

**Worse than before,** though this is one seed against the worst of several:

- `habits-siege`'s mean is 1.4 points higher. [3080](3080-spares-in-time.md#what-a-censor-gains) found 31.6% with the rests that were always shipped, so the old table flattered us, and nothing has regressed.
- `sleeper`'s peak, `habits-flood-squat`'s mean and `knock-out-silent`'s mean are 0.2 to 0.3 points higher. We cannot tell that from a change of seed.

`followed` and `nat-followed` fell by about three points, perhaps through those rests, and perhaps through short seats. We did not separate the two.

**Not finished.** `everything` had taken an hour of a core and 8 GB when we stopped it, so its row is still that of d4b81a6.

**Not run:** the `habits` at full size, which were 30.1% (`siege`), 5.6% (`grind`), 7.3%, 14.5% (`flood`), 12.7% and 41.6% at d4b81a6, and the row with 30% of nodes hostile, which the model cannot tell from 2%.

**Five seeds, tried again at 2f5923a3.** Only `enumeration` finished, on cores that other tests kept full. The worst of five knew 11.57% at its peak and 2.07% on average, against 11.51 and 2.04 above. The other rows still have one seed (bug 4429).
