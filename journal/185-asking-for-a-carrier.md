# Asking for a carrier

**Problem.** When a network drops one carrier, its people re-hop at random, and half land on that carrier again. A client has one
relay, so it cannot tell a blocked address from a blocked carrier before it moves.

**Options for the client.** The model, a quarter of Varnia, one seed; rivals at 1c090ae and bcb3be1. *Loss* is the first day after two
people in five lose the commonest carrier, and *strike* is 1,250 Sybils blocking by address.

| it avoids the carrier that failed | loss: asks over a minute | back within an hour | least reserve | strike: users on a relay, p99 |
|---|---|---|---|---|
| never | 7.0% | 100% | 16.3% | 120 |
| from its second move | 7.1% | 67.8% | 13.8% | 120 |
| **from its first** | 0.008% | 100% | 19.7% | 128 |
| never, with 85% of relays on one carrier | 22% | 4.7% | 10.2% | 121 |
| from its first, with 85% on one | 2.0% | 100% | 16.4% | **300** |

I had feared that leaving the carrier at every block would upset the balance. With two equal carriers the two flows cancel. With unequal
ones it crowds the smaller, which is the price. A client for which another carrier has failed stays with the one that worked last.
My first tie-break sent it back to the one that had never worked.

**The council** (55aa363). A claim lists carriers, worst first, since only the council knows which can be spared.

- It never narrows the choice to under an eighth of the relays. A censor that asked for 12 rare relays among 10,000 got exactly the run of one
  that avoided only the first carrier. Other fractions were not tried.
- A cohort takes as many people as ever before it ends, whatever they avoid. Otherwise a few puzzles would end one.
- A cohort that has too few homes of the carriers asked for is given one more. I first bounded that by the cohort's width. Live, one
  retirement took the width from 5 to 4, a cohort of five `tcp` homes could not be widened, and 48 people paid twice. Widening only while
  the suitable homes are few mended that, but after a strike on a half-blocked network it served 93% to 99% in six seeds, not 99.3% or more. Now either bound allows it.
- Successors keep the home's carrier. A Sybil cannot choose a rare one, so it drains that no faster than any other.

**Does choice pay the censor?** Five puzzles a day for two weeks: 0.65% known without, and 0.68% with, of the 0.70% that one relay for each
puzzle would be. 1,250 a day with `grind`, worst of three seeds, peak / mean: 5.9% / 4.8% without, and **6.8% / 5.1%** with, while it cut off
far fewer people. With the old rule for retirement it was 4.7% / 4.1% with choice. So that gain comes from the excuse in journal 186,
which delays a lane's price, and not from placement. Both rules were tightened later, and this was not measured again.

**Live**, `lost-carrier.toml`, on a machine that others were loading.

| | violations | p99 | re-hops | most vouchers for one person | sound relays retired, of 800 |
|---|---|---|---|---|---|
| before the cohort's bound was mended | 0 | 4.0 s | 1,607 | **2** | 7 |
| after | 0 | 4.0 s | 1,559 | 1 | 2 |

Each is one run. [Journal 177](177-a-lost-carrier-and-a-frozen-line.md) has a small scenario from before any of this.

**Left.** Newcomers know nothing of their network, so a fifth of them land on the dropped carrier and solve a second puzzle. Someone who
moves between two networks that drop different carriers pays at each change. Evidence lasts 28 days; other terms were not tried.
