# Five seats, never taken back

**Result.** A home has five seats, and none is freed while a grant for it runs. So k is 5, and P3 no longer rests on what a portal keeps off its disk:
it holds against a hostile portal too. Every modelled row that has a target still meets it. One attack that has none does better than before.
About 200 shipped lines went.

**Problem.** Three seats ran out in 15% of homes, so the last was revocable ([100](100-a-seat-is-never-taken-back-unasked.md)). That took a two-step release,
named absences, grants that never touched a disk, and a rule of its own for restores ([164](164-what-the-last-trials-found.md)). It still left 0.5% of homes waiting.

**Options,** in the model at Varnia's size: one seed, `varnia sweep --seeds 1 --turnover 0.01`, at df5ca38 and 59a6b7f. Each cell has three seats with one revocable / five.

| scenario | known, peak | mean | target | served on day 30 | re-hops |
|---|---|---|---|---|---|
| `1-one` | 1 relay | | 3 relays | 99.6% / 99.9% | 143,617 / 19,237 |
| `1-three-hundred` | 0.75% | 0.13% | 0.8% | 99.5% / 99.9% | 164,415 / 37,955 |
| `enumeration` | 11.51% | 1.95% | 12%, 3% | 99.5% / 99.9% | 449,442 / 322,525 |
| `2-ride` | 6.63% / 6.58% | 1.97% / 1.91% | 12%, 3% | 99.5% / 99.9% | 381,946 / 253,798 |
| `3-silent` | 11.51% | 7.18% / 7.27% | 12.5%, 8% | 99.5% / 99.9% | 422,291 / 300,017 |
| `4-daily` | 2.24% / 2.21% | 1.93% / 1.88% | 20%, 17% | 99.4% / 99.9% | 883,943 / 638,939 |
| `4-daily-grind` | 5.76% / 5.65% | 4.86% / 4.72% | 20%, 17% | 98.9% / 99.3% | 871,541 / 684,605 |
| `5-million-grind` | 10.7% / 10.4% | 3.33% / 3.17% | 25%, 12% | 99.5% / 99.9% | 249,584 / 108,199 |
| `6-knock-out` | 22.76% | 3.78% | 25% | 99.5% / 99.9% | 450,125 / 326,081 |
| `follow` | 20.45% / 20.39% | 9.47% / 9.46% | none | 96.9% / 97.2% | 673,242 / 558,766 |
| `knock-out-silent` | 22.76% | 18.3% / 19.9% | none | 99.5% / 99.9% | 270,135 / 158,589 |
| `knock-out-long` | **29.3% / 35.3%** | 12.4% / 11.7% | none | 99.2% / 99.5% | 503,470 / 388,686 |

**Costs.**
- A censor that keeps relays offline for half a day can use a home's four refills at once, where the seats stopped it at two in an epoch. The reserve falls to 1.2% at its
  lowest, against 8.0%. The budget of refills is now the only limit on that.
- "Back within an hour" fell from 31% to 15% under `follow`, and from 85% to 69% under `5-million-grind`. The asks that took over a minute did not rise. We take it that the easy
  cases, people whose home had only run out of seats, are no longer among those counted.
- A reply may have five registrations, so its bound is 24 KiB and not 16.

**Why `knock-out-long` had not finished.** It does, in 450 s against 368 s with three seats, and the first try had ten minutes on two busy cores. The model's censor asks about each
of its 4,600 homes every ten minutes for a month, and each question reports every dead relay in a seat again. Our guess, that the reserve was empty and was searched in vain, was not what a stack dump showed.

**Tests that changed.** `fourth-seat` is `sixth-seat`, and the checkers count to five. The second client's `revoke` is `lastseat`: the same faults, on homes that use up all five. The council's simulation lost
three planted flaws that are now harmless, and its portal now keeps every grant and hands them all on.

**Not tried.** More seeds; `2-hostile-nodes`, `4-daily-cry-wolf` and the plain million; four or six seats.
