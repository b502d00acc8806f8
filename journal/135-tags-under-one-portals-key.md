# Tags under one portal's key, and what that costs

**Problem.** Tags were under the operator's key. There are only 2^32 addresses, so one stolen portal and one council member could turn
every tag of that operator back into an address.

**Choice** (4d65a71). Each portal tags under its own key. The council keeps a relay's first tags, so a move is never refused and frees no
place. A stolen portal gives away the relays that it enrolled, which it has seen anyway.

**The price.** Tags of two portals cannot be compared. So an address holds one relay *at each portal*, 20 in Varnia, and must be retired
at each. Before, it could hold any number, but was retired once for each of five operators.

The model, with relays that carry probes only, one seed, 30 days. "Before" is 7c567ff's censor on the seating of its day.

| the censor's addresses | fakes | served, worst | on day 30 | back within an hour |
|---|---|---|---|---|
| before: 10,000, in four /16s or in 10,000 | 200,000 | 41.9% | 98.6% | 15.2% |
| 10,000 in four /16s | 5,120 | 98.9% | 99.2% | 100% |
| 10,000 in 10,000 /16s | 200,000 | **11.3%** | **15.6%** | 1.3% |
| 2,500 in as many, which is like 10,000 at one relay an operator | 50,000 | 43.7% | 98.3% | 14.9% |
| 500 in as many, which is like 10,000 at one relay in all | 10,000 | 92.5% | 98.6% | 94.8% |

The first and the last two rows ran before a home's last seat became revocable, when about 98.6% was served in calm times.

**So against a censor with addresses in thousands of networks, this is worse than before.** The honest reserve stays untouched (22.8% at
least) while nineteen draws in twenty are fakes. Our reading is that the lanes' budgets keep people from burning through them. The
model leaves out a portal's limit of 8,192 trunks, which would admit fewer fakes, and then no more volunteers.

**Not tried.**
- Give each /24 to one of the operator's portals, whose desk puts its tags in the ticket. That is the fourth row. Volunteers there could
  not enrol while that portal is down.
- Have a threshold of the council evaluate tags blindly, at a limited rate. That is the fifth row, and nobody could try all addresses.
  It is the right end, and needs a key that no member holds.
- Short tags under a shared key. Any that tells relays apart also lets the border confirm a suspect.
