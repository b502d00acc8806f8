# Small homes cannot drain the reserve

**Result.** No rule without small homes frees people who are followed, so the top rung keeps its homes of 16 ([303](303-following-and-small-homes.md)). That departs from the plan, which was to have none.
They end when the proven reserve falls to 11.5% of the relays, and each now grows as its own carrier's reserve runs short.

**Why only size helps.** If one in twenty is followed, a home of n people is safe with a chance of 0.95ⁿ: 3% for the fair load of 67, and 44% for 16.

`follow` in a twentieth of Varnia, worst of five seeds; those marked * had one, and retired homes at half. The test asks for 92% served at the end. The rivals are in 0dc2f5d.

| a homeful on the top rung | served at the end | peak known | least reserve |
|---|---|---|---|
| as on the other rungs * | 86.9% | 37.0% | 11.2% |
| never more than the fair load | 89.1% | 45.5% | 11.4% |
| 32 | 96.9% | 41.5% | 11.0% |
| 16 | 98.6% | 40.3% | 11.2% |
| **16, growing with its carrier's shortage** | 98.3% | 43.0% | 10.9% |
| 8 * | 94.8% | 38.6% | 10.9% |

The peak of 48% in journal 303 did not come back; we did not trace why. We took the row that grows, although it is a little worse here. It needs no case for the top rung when a home is chosen,
and otherwise a rush for a rare carrier could have that carrier's whole reserve at 16 people a relay. That was reasoned; in a flood with a lost carrier, the censor knew 19% of the rare carrier against 30%.

**The reserve.** `TestSmallHomesLeaveAReserveAndRoomForNewcomers` spends 20,000 vouchers on the top rung of 4,000 relays. None is turned away, over half of a comfortable reserve is left, and newcomers still get homes.
In the model, with and without small homes, one seed:

| | least reserve | newcomers' p95 | mean known |
|---|---|---|---|
| `habits-flood` | 15.5%, 16.8% | 3.8 h, 3.8 h | 15.6%, 25.6% |
| `habits-flood-shadow` | 16.1%, 16.9% | 22 h, 45 h | 15.6%, 18.8% |
| 40 days of the flood, while 30% have lost a carrier | 12.0%, 12.1% | **23 h, 18 h** | 17.8%, 32.7% |

The last is the one case that we found in which they make newcomers wait longer. It holds 97.7% of asks either way.
