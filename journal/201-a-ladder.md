# A ladder, and a home for a homeful of vouchers

**Problem.** The lanes' budgets and their price stranded people. At 0106595, one seed: on day 60 of `siege.toml` 31.5% were served, and 78.7%
without `follow`. Against `flood` no newcomer got in, and 69.6% were served.

**The two rules.**
1. A rung opens a home only for a homeful of vouchers. Blocking, leaving or knocking out an open home buys no new one. So no controller has
   to notice an attack: this replaces the price, the budgets for abandoned homes and for vouchers, and the heedless and desperate modes.
2. Only vouchers of one effort share a new home, and a client whose new homes keep failing climbs by itself.

A voucher that finds no home still counts, and keeps its claim. Otherwise knocking out a few relays an epoch would shut a rung for good.

**How large should a dear home be?** If one in twenty is followed, 44% of homes of 16 hold none of them, and 3% of homes of 67. Small homes also make a
flood pay for more of them. But they use relays four times as fast. A quarter of Varnia, one seed; the commits are on the branch `seating-rivals`.

| dear homes | siege: mean known, served | `follow`: peak known, served | flood by `shadow`: mean known, served |
|---|---|---|---|
| always small (e719139) | 65.8%, 68.0% | 87.7%, 41.9% | 36.2%, 99.4% |
| never small (bd0b414, `SRATE=1 SBURST=1`) | 31.4%, 75.3% | not tried | not tried |
| one ration of 4% a day, and the rest crowded (bd0b414, `SRATE=100`) | 35.4%, 73.1% | 33.7%, 98.9% | 23.0%, 97.3% |
| small while the reserve is comfortable (db623bf) | 36.2%, 72.8% | 36.5%, 99.4% | 16.4%, 98.4% |
| a ration for each dear rung but the top, none overfilled (21a67d0) | 38.8%, 72.7% | 38.9%, 99.4% | 27.2%, 99.2% |
| **the same, and a ration for the cheap rungs too** | 29.8%, 78.2% | 38.3%, 99.4% | 23.5%, 99.1% |

The last row was first committed with the shipped seating, and has changed a little since.

**Choice.** The last. Each rung has a ration, and beyond it nobody is refused: they are crowded into homes of 480. Those who are followed then
get a relay at once each day, and cost few. The ration of the first dear rung was raised afterwards; see below.

**Wrong guesses.**
- That small homes cure following. With enough people followed they take the whole reserve, homes grow, nobody gets away, and it never
  recovers. Young homes that shared a successor also gave one another away. So a home now shares only after two days in which nobody has left it.
- That small homes matter in the siege. Sizes of 10, 16 and 22 served 72.9%, 74.5% and 75.0%, and none at all 75.3%. They matter against a censor that blocks at once.
- That a crowded rung is harmless. With a ration of 2.4% a day, less than the newcomers need, one Sybil cut off hundreds, and
  `TestDailyBuyingShutsNobodyOut` failed (98.3% served). At 4% it is over 99%.
- That homes should grow as soon as relays run short. The siege blocks the busiest, which were then the re-hoppers' own. Growing with the
  square of the shortage served 96.9% without `follow`, where growing in step served 96.3%.
- That the next cohort should open the moment one is full. With smaller homes a crowd met three untried cohorts in ten seconds, and
  `TestFlashCrowd` failed (98.7%). A full cohort now lasts five seconds more.
- That someone who waits has not left. Their blocked homes went on taking successors from the queue that they were in.

**Not tried.** Other efforts than 1, 16, 64 and 256. A ladder without dues, which cannot touch a sleeper. Moving people on from a small home that has
proved clean, to use its relay again; by arithmetic that frees up to twice as many for each relay.

**The model's censor changed too.** `grind` now sees which homes are open and which it is in, and buys the cheapest relay on any rung. The old one
tried the lanes in turn. So rows with `grind` do not compare like with like, and we believe that the new censor is the stronger. Clients now back off
while they wait, where they asked every 2 s. They also carry work over from one puzzle to another, which a real one loses when it changes puzzles.
