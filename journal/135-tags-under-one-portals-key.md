# Tags under one portal's key, and an address's under the council's

**Problem.** Tags were under the operator's key. There are only 2^32 addresses, so one stolen portal and one council member could turn
every tag of that operator back into an address.

**First choice** (4d65a71). Each portal tags under its own key. The council keeps a relay's first tags, so a move is never refused and frees no
place. A stolen portal gives away the relays that it enrolled, which it has seen anyway.

**The price.** Tags of two portals cannot be compared. So an address held one relay *at each portal*, 20 in Varnia, and had to be retired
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

**So against a censor with addresses in thousands of networks, this was worse than before.** The honest reserve stays untouched (22.8% at
least) while nineteen draws in twenty are fakes. Our reading is that the lanes' budgets keep people from burning through them. The
model leaves out a portal's limit of 8,192 trunks, which would admit fewer fakes, and then no more volunteers.

**Second choice.** The council makes the *address* tag, blindly, with the threshold OPRF of Jarecki and others. It is the same at every
portal, and nobody holds its key. Prefix and network tags stay under the portal's key: there are so few that any rate would let a thief try them all.

- *The key* is a second secret in each dealing of the beacon's ([120](120-one-beacon-for-an-epoch.md)), so it needs no rounds of its own, and a restore keeps it.
  It is sealed under another label. Otherwise a hostile dealer could offer a copy of an honest one's coin as its own, and a portal could ask for beacons.
- *The rate* is 8,192 points for a portal at each member, and then one in 30 s. With one hostile member of seven a guess needs two of the
  other six, so a thief gets 8,640 guesses a day. All of IPv4 would take over 1,000 years. A repeated point is free, or a member could drain a
  portal's budget by replaying its request. Portals remember tags and serve networks in turn, so one address or network cannot drain it for the others.
- *Only a new relay needs a tag.* Moves and returns ask nothing more of the council than they did.

| the model, one seed | fakes | served, worst | on day 30 | back within an hour |
|---|---|---|---|---|
| 10,000 addresses in four /16s | at most 5,120 | 98.9% | 99.2% | 100% |
| 10,000 in 10,000 /16s | 10,000 | **92.9%** | **99.5%** | 100% |
| 20,000 in as many, which is like 10,000 after one change of members | 20,000 | 74.6% | 99.5% | 30.7% |

The model does not ration tags. Live, one run each, with ten addresses and two portals: 10 fakes that carry probes were enrolled, where there
were 20, and the crowd's p99 was 6.9 s. Of those that carry nothing and so hold places in turn, 20 were, where there were 40. In the demo, 20 relays
were enrolled 1.0 to 1.3 s after they attached. One tag cost a portal and three members 41 ms in all, on an overloaded machine (`BenchmarkQuery`).

**What is left.**
- A stolen portal can confirm suspects. With a member's list of tags, its 8,640 guesses would find about three of 40,000 relays a day if all were
  within a known 100 million addresses. That is arithmetic, not a measurement. A member that restarts gives each portal a fresh 8,192.
- A change of members makes a new key. Enrolled relays keep their tags, and so their places and retirements. But every address can then enrol one more,
  even a retired one, so a censor that keeps its fakes running gains one for each address with each change.
- A censor with thousands of addresses can use up a portal's budget, and volunteers there then wait their turn among its networks.
- Relays founded offline for tests have tags that match no later relay's.

**Not tried.**
- Hand the key on to a new council by resharing it, or have portals tag their relays again. Either would mend the change of members.
- Give each /24 to one of the operator's portals, whose desk puts its tags in the ticket. That is the fourth row of the first table. Volunteers there could
  not enrol while that portal is down.
- Short tags under a shared key. Any that tells relays apart also lets the border confirm a suspect.
