# A person holds one home, not three

**Problem.** 37% of a crowd are stranded when they ask, and all of those need the council. A client already keeps two spare
vouchers. Redeemed in advance, they would be two more relays to try at once, at no extra cost in relays for each puzzle.

**Measured** in a rough model that runs no shipped code, and is not in this repository: one strike by the censor, with and without following 5% of users.

| homes each | known | cut off | known, if it follows | cut off |
|---|---|---|---|---|
| 1 | 11.5% | 15.3% | 11.5% | 15.3% |
| 2 | 11.6% | 2.4% | 72.6% | 93.8% |
| 3 | 11.7% | 0.4% | 75.0% | 99.8% |

**Choice.** One. Each followed person joins two homes together, and with three such people in a home the whole network
is one piece. The independence that gives the gain is what spreads the loss. Make the re-hop quick instead.

**Not measured.** Standby relays kept in a lane of their own would contain the spread, but would sit idle, and are only a
re-hop made early.
