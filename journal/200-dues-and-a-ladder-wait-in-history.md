# Dues and a ladder: built, and not yet in the tree

*The ladder has since shipped, without dues: see [300](300-the-ladder-alone.md).*

A new seating is complete in commits daf5248 and f12a0c8, on top of 50bc519. They are in main's history, but **their changes are not in the tree**. `git show f12a0c8:journal/202-the-new-seating-measured.md`
has the figures, and its journals 200 and 201 the options. The rivals that lost are 106590e, e719139, bd0b414, db623bf and 21a67d0. To go on, cherry-pick the two.

It replaces the lanes and the price with two rules. A home's keys change daily, and go only to those who have paid dues of a puzzle for each day and a half. And a client whose new homes keep failing climbs a ladder of efforts.

| in the model | today, one seed | with it | seeds |
|---|---|---|---|
| `siege` without `follow`: served on day 60 | 78.7% | 96.8% | 5 |
| `siege` | 31.5% | 75.6% | 5 |
| `sleeper`: known | 60.5% | 6.8%, or 15.5% if it saves | 2, and 5 |
| `flood`: served | 69.6% | 99.3% | 5 |
| `everything`: served at the end | 41.0% | 59.2% | 1 |
| `flood`: known, mean | 17.0% | **30.6%** | |
| `follow`: known, peak | 20.1% | **33.6%** | |

**Why it waits.** It changes how a home's keys are made, and excuses lapsed identities in the checker, and nobody but its author has reviewed either. It gives a rich censor more relays. A newcomer who has paid for less than three
days would lose the 72 hours of lookups without a council. And it is 570 lines longer, where it was meant to be simpler.
