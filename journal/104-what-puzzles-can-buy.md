# What puzzles can buy, and what our defences cost

**Problem 1: the defences strand people.** `scenarios/siege.toml` at 9e95291, one seed, the shipped seating. "Lifted" gives each
lane a budget of 10% of relays a day and no limit on abandoned homes (`--settings`).

| | known: peak, mean | served on day 60 | stranded, and back within an hour |
|---|---|---|---|
| without `follow`, shipped | 23.3%, 9.8% | 79.7% | 39% |
| without `follow`, lifted | 23.3%, 10.2% | 97.5% | 100% |
| with `follow`, shipped | 29.0%, 17.9% | 34.0% | 23% |
| with `follow`, lifted | 46.9%, 37.6% | 75.3% | 100% |

Without `follow`, the limits buy no secrecy at all. Our reading: a thin budget overfills the re-hoppers' homes, the busiest
relays are blocked, that counts as an attack, and the price rises to hours of puzzle for everyone. With `follow` there is a real
trade. Lifting the limits is not the answer either: they are what holds daily buyers down.

**Problem 2: patience wins.** 500 puzzles a day and 180 days of silence learn 60% of relays, and cut off 78% of users.

**Options,** from a model that is not in this repository (rough, one seed, the worst of a list of censor's plans; it gives 11.5% and 61% for today's design).
- *Dues.* An identity keeps its home only while it goes on paying, up to a week ahead. The home's keys change, and go only to
  those who have paid. At one puzzle a day the sleeper knows 2.8%, or 13% if it saves its puzzles for the last weeks. 5,000 a day
  know 20%; at four puzzles a day, 6%. It is only a higher price, but it makes the bound simple: what a censor knows follows
  what it is spending now. Honest users who lapse were not modelled.
- *A ladder.* The council sets no price. Only equal efforts (1, 4, 16 … puzzles) share an open home, and a client climbs when its
  new home turns out to be blocked. Against 200,000 a day, 99% of newcomers are in within a day, where today none is. It would
  replace the price controller, the budgets for abandoned homes and the heedless mode.
- *Invitations into the inviter's home.* They only slow the sleeper: 37% cut off at 180 days, and 63% at 360.
- *Closed circles, with a commons of a tenth of the relays.* 10% known against any number of puzzles, but only if under 0.04% of
  invitations leak and 80% of newcomers know three users. At 1% leaked, 86% are known. Too fragile for the open pool.

**Limits, by reasoning.** Where Sybils cannot be told from people, safe users ≤ known relays × honest users for each Sybil. So
5,000 among the first users cannot be held far below 11.5% without cutting off many more. And a state can outspend any puzzle.
Only a relay whose volunteer chooses its users is free of that.
