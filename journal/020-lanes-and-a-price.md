# Lanes, and a price for a lane under attack

**Problem.** A re-hopper must not land in a home that is plainly blocked, so a redemption passes over any home that someone has
paid to leave. But then each Sybil closes a home and is followed by a fresh one. The first seating limited that by a budget of
relays for each lane, 1,600 a day in all. It held the censor down, and the model showed the cost: with 5,000 puzzles a day, spent
where they do most harm, every new home was spoiled and newcomers never got in. The rough model had missed this, because its
censor came only as a newcomer.

**Options.** Known peak / mean, and clients served on day 30; one seed, with turnover
(`varnia sweep --seeds 1 --turnover 0.01`, on the scenarios in `scenarios/model/reach`).

| seating | 5,000 a day | the same, with `grind` | 1,000,000 in a day, with `grind` |
|---|---|---|---|
| budgets of relays alone (945a928) | 6.8% / 6.1%, 99.9% | 22.1% / 15.8%, **74.3%** | 23.9% / 17.5%, **74.1%** |
| and a price (2892e4a) | 2.2% / 1.9%, 100% | 5.9% / 5.0%, 99.3% | 9.6% / 2.8%, 100% |

No budget can do it alone. While the censor has more puzzles than the lane has relays, it can spoil them all, and more relays only
give it more. Its puzzles have to buy less.

**Choice.** Each lane counts its homes that are abandoned while young. Beyond a tolerance:
- a re-hop lane doubles the effort that it demands, step by step. A person re-hops seldom, and the censor pays for each relay;
- the newcomers' lane stops passing over blocked homes. Sybils then waste their puzzles, and a newcomer's second puzzle works.
  A price there was not built: it would charge every newcomer minutes, to save a second puzzle of 30 s.

Re-hoppers from homes older than a week have a lane to themselves, so that daily buying does not set the price for the victims of a
first strike. A plain crowd abandons only old homes, and never sees a price.

**Costs.** Under `grind` the slowest 1% of newcomers take 43 minutes. Clients must bid: on a long hint they solve a puzzle of twice
the effort. With the price to hold the censor, the relay budgets could be doubled, which cut the load when the population doubles
from 588 users a relay (p99) to 293.

**Wrong guesses.**
- That any abandoned young home means attack. With one relay in eleven hostile, the price rose and 1.06% of asks took over a
  minute. Forgiving one such home for every four that fill unharmed brought that to 0.003%.
- That a bound on remembered identities is harmless. 200,000 puzzles a day reached it in three weeks and closed the network:
  87.5% served. The newcomers' price now climbs as memory fills: 100%. That price then caught a calm year, whose departed users
  were remembered for six months: 0.54% of asks took over a minute. They are now forgotten after three, and there is more room.
- That refusing is safe once a budget is spent. A live run stranded re-hoppers beside a reserve that had relays. A lane now
  overdraws, and counts that as abandonment.
