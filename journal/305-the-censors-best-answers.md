# The censor's best answers

**Result.** A home is now retired when a quarter of its people have paid to leave, not half. That takes the squatter with 5,000 puzzles a day from 18.5% of the relays to 9.3%, inside the target of 11%.
With 200,000 a day, **the squatter and the shadow still win.**

**Problem.** A squatter buys in bursts and never leaves. We thought that it filled homes by itself. In fact its best homes were mixed: honest newcomers paid for most of the homeful, found it blocked, and left.
Fewer than half had left, so the home was never retired; and some had, so it never shared a successor. A squatter that really fills homes alone, in weekly bursts, gets only 8.3%.

**Options.** A tenth of Varnia with a tenth of its memory, one seed, with small homes on the top rung. Each cell is the mean share known; asks held were 99.4% or more in all. The rivals are in 0dc2f5d.

| | `daily` (5.5) | `siege` (35) | `grind` (11) | `flood` (28) | `grind-squat` (11) | `flood-squat` (28) |
|---|---|---|---|---|---|---|
| retire at half | 3.3 | 29.7 | 9.0 | 15.6 | 18.3 | 63.5 |
| and let homes that people have left share successors | 3.4 | 30.5 | 8.8 | 16.0 | 11.9 | 55.8 |
| retire at a third | | | | | 11.8 | |
| **retire at a quarter** | 3.2 | 30.0 | 8.4 | 16.0 | 8.7 | 63.5 |
| and newcomers' homes of at least three times the fair load | 2.0 | 30.8 | 7.8 | 15.7 | not run (12.8 at half) | 49.8 |
| retire at a fifth | | | | | 7.8 | |

A quarter is the highest bar that meets the target. So that this was no fit to one censor, we tried bursts every 1, 2, 3, 4, 6, 12, 24 and 48 hours; the worst was 9.5%, at four.
Larger homes for newcomers miss the flood's target too, and would crowd every new relay in calm times.

**What it costs.** Those who stay in a retired home pay a voucher when its relay dies, and they may now be three times those who left. `recurring-block` has a third more re-hops (218,000 against 163,000),
and the siege a tenth more. Retiring a home of 67 takes 17 people, and one of 16 takes four.

**What stays unbeaten.**
- *A rich squatter.* Its identities outnumber people, and look like them. Only the council's memory stops it, at 42% of the relays at full size. It gets 64% of a tenth with a tenth of the memory; we did not trace the difference. Nothing but dues has answered it ([300](300-the-ladder-alone.md)).
- *A shadow.* To spoil a home on the top rung costs 256 puzzles, so 200,000 a day spoil up to 780 homes. For 19 in 20 of a day's 20,000 newcomers to get through at the first try, a home would have to hold
  one person. Homes of 16 bring their p95 from 45 hours to 22, and homes of 8 do no better, probably because they use up the reserve that small homes are allowed.
- *The attack of [340](340-an-attack-on-what-changed.md),* one voucher for every 40 honest, still takes everyone on the four lower rungs. On the top rung it takes 38% among 40,000 relays, and everyone among 1,000,
  where that rung has one open home. It is a shadow that spends less.
