# Retirement beside peers

**Problem.** Five paid departures retired a relay. When two people in five lose a carrier, that is every relay on it: in the model, 3,409 of
10,000 within a day. Their homes then get no successors, the lanes take it for an attack, and after two weeks 69% of people are served.

**Not built.** A leaver has no second relay to test, so it learns nothing to report afterwards. A portal's word that a relay still has
traffic can be forged by one Sybil abroad. Votes from those who stay would cost a ledger entry for each, and a way to ask for them.

**Options.** A home's *peers* are the 16 on its carrier that were made nearest to it, and not retired. A relay goes when five have left beyond twice
the *usual* share, or when three quarters have. The model, a quarter of Varnia, one seed; rivals at 1c090ae, 4617695 and bcb3be1.

| usual is | sound relays retired, day 1 | served on day 14 | the same, with a strike on day 5 | 60% blocked by address: mean known; load | every carrier lost: retired |
|---|---|---|---|---|---|
| nothing, as before | 3,409 | 69.1% | 61.3% | 20.3%; 383 | 1,201 |
| everything: three quarters must leave | 0 | 99.2% | 85.9% | 22.8%; 1,364 | |
| the peers' median | 19 | 99.4% | 99.4% | 22.6%; 1,235 | |
| their lower quartile, and half again | 68 | 99.0% | 87.9% | 20.5%; 380 | |
| their median, less that of other carriers | 19 | 99.4% | 99.4% | 21.0%; 367 | 815 |
| **that, or the quartile if it is more** | 19 | 99.4% | 99.4% | 21.4%; 365 | 488 |

Waiting for three quarters also raised the mean known after an ordinary strike from 3.8% to 4.8%; the median left it as it was. The median alone
takes a wave that hits most homes for a lost carrier. Other carriers are the control for that, and the quartile covers the loss of all of them.

**Thin homes.** One departure used to retire a new home and count against its lane. On a half-blocked carrier that put the lane's price at its top
for good: 89.6% served after the strike. Excusing it whenever peers had losses mended that, but gave `grind` 10.0% / 6.3% of full-size Varnia in place of
5.8% / 4.8%. It is now excused only while other carriers lose nobody (a2909a5): 5.8% / 4.9%.

**The table in the threat model**, at a2909a5, with turnover, worst of two seeds. Every row keeps its target.

| censor | target: peak, mean | before | now |
|---|---|---|---|
| 1 identity; 300 | 3 relays; 0.8% | 1 relay; 0.75% | the same |
| 5,000, also with 30% of nodes | 12%, 3% | 11.5%, 2.0% | 11.5%, 1.9% |
| with `ride` | 12%, 3% | 6.5%, 2.0% | 6.5%, 2.1% |
| silent for 14 days | 12.5%, 8% | 11.5%, 7.2% | 11.5%, 7.2% |
| 5,000 a day | 20%, 17% | 2.2%, 1.9% | 2.2%, 1.9% |
| as re-hops | 20%, 17% | 2.9%, 2.2% | 2.9%, 2.2% |
| with `grind` | 20%, 17% | 5.8%, 4.9% | 5.8%, 4.9% |
| 1,000,000 in one day | 25%, 12% | 6.5%, 3.8% | 7.0%, **6.3%** |
| with `grind` | 25%, 12% | 10.7%, 3.2% | 10.7%, 3.4% |
| with `knock_out` | 25%, the bound | 22.8%, 3.9% | 22.8%, 3.9% |

I did not find why the million's mean rose. These censors avoid no carrier.

**To veto a retirement** a censor must make half of a home's peers lose members, at a puzzle for each, or drop the carrier. Even then three
quarters are enough. This was reasoned, not run.

**Left.** Departures are remembered for a week after the last. So for that long after a carrier is lost, a block by address on it takes
up to three quarters of the home to notice, not five people. Where every carrier is lost for two in five, 4.9% of relays are still retired in a day.
