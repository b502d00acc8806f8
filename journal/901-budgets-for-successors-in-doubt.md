# 901: Budgets for successors of relays that may be alive

**Problem.** [900](900-the-client-decides-to-pay.md) adds two ways to a free successor: a portal gives up a relay that does not serve, or a portal stays silent for 4 minutes. A censor can cause both. It should learn no more than before.

**Method.** `varnia sweep --seeds 1 --turnover 0.01`, at 2c2c532b and now. Each figure is from one seed. The first table is at a tenth of Varnia, for ten days. `--shut-ports` makes each knock-out a relay that is given up.

| relays known, peak and mean | before | now | with shut ports | the same, with a quarter for the portal's budget |
|---|---|---|---|---|
| `enumeration` | 11.7%, 5.3% | the same | | |
| `follow` | 39.7%, 33.1% | the same | | |
| `6-knock-out` | 23.5%, 10.7% | the same | not run | 23.5%, 10.7% |
| `knock-out-long` | 33.0%, 18.0% | the same | 33.0%, 18.0% | **36.1%, 23.5%** |

**The portal's budget.** The first guess was a quarter of its relays a day, which is its share of the reserve. That was worse than no limit: the censor learnt more, and 48,204 people moved in place of 34,203. Why it learnt more was not traced.
A half gave the same figures as no limit, and is shipped. It bounds a portal that has gone wrong. The home's budget and the network's are what bound the censor. Shutting a port gains what a knock-out does, and may cost less ([906](906-what-no-portal-can-tell.md)).

A starved portal on real processes gave up 36 sound relays, the budgets ran out, and 141 people paid for vacancies. So once a portal has spent a quarter of its budget, the homes that it has left without a relay stay `due` for 4 minutes. The model's clients do not play that wait.

**A silent portal.** `ingress-cry-wolf` is new, and runs at full size for four hours. The censor silences each operator in turn for ten minutes, and asks in all its homes.

| | known, peak | least reserve | moves | asks over a minute |
|---|---|---|---|---|
| before: no successors, and people move at once | 11.48% | 22.9% | 32,837 | 0.001% |
| successors within the portal's budget | **22.2%** | **0%** | 4,164 | 4.8% |
| and within the network's budget for doubtful relays (shipped) | 11.54% | 23.2% | 16,236 | 8.8% |

The second row also had a fault, by which the model could claim successors in the instant that a portal returned. Alone, that fault took the third row to 12.7%.

So a large network replaces few of a silent portal's relays, and the rest of their people pay at the bound on doubt. A small one has eight successors, which covers most of its homes. The censor can gain one relay in 400 at once, and one in 500 a day, from a budget that knock-outs could already spend.
A silent portal's own word that it gives a relay up is charged in the same way. One that has been removed from the roster is not waited for, and only its own budget applies.

**Cost.** Half as many people pay, but those of a silent operator wait up to 5 minutes for a relay, where they used to wait 40 s. The model has no lifeline to serve them meanwhile.
