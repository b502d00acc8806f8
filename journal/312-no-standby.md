# No standby, and no patience for a slow council

**Result.** The target for `slow-council.toml`, a p99 of 20 s for its first crowd, is missed: that crowd waits until the fault is over. We tried two remedies and kept neither.

**Problem.** The scenario adds 2.5 s and 5% loss at each member. Between two members that is a round trip of 5 s and 10% loss, at which TCP carries about 1.1 KB a second. CometBFT pads every message
to 1 KB. So the council is not slow but down, for 100 s. Our own timeouts stop it sooner: a member is not heard unless it answers within 2 s, and a portal's round fails unless t members do.

**Patience** (239dbcf). The ledger's timeouts are 30 s, a proposal's follows the round trip, and a round whose ping is late is good if most of *all* the portal's relays answer. Measured on a copy of the scenario with 120 relays
and crowds of 60, 100 and 50, seven members, one valid run each, at aa58cdd. No promise was violated.

| | first crowd, p50 / p99 | connected | mistaken re-hops |
|---|---|---|---|
| **as shipped** | 75 / 96 s | 100% | 1 |
| patient | 104 s / never | 63% | 0 |
| as shipped, with the delay and no loss | 73 / 97 s | 100% | 12 |
| patient, with the delay and no loss | 5 / 31 s | 100% | 8 |

Patience works for a pure delay, and still misses 20 s. With loss it is worse than none. We take it that clogged connections outlive the fault, where short timeouts replace them.

Our first version simply counted any answer from a member that arrived during a round. `TestHostileControlsCannotHurryAVerdict` caught it: the round's own ping is what shows a portal that its link is queueing, when hostile controls hide that.

**A standby** (60b9d46, and ec57a79). Each home has a second relay at the same portal, with a seat whose grants the portal hands on when it finds the first gone. There are three or four homes to each relay in the reserve, so standbys are shared,
and are named again when another home takes one. In the model, a fifth of Varnia, one seed, with turnover:

| | calm: re-hops | served after the council has been down 3 days | `6-knock-out`: peak known | `knock-out-silent`: mean |
|---|---|---|---|---|
| **none** | 4,169 | 53.9% | 20.7% | 19.6% |
| grants for 3 days | 83,088 | 60.4% | 25.2% | 24.7% |
| grants for this epoch and the next | 6,640 | 55.6% | 25.2% | 26.8% |
| the same, only for a home that knows no other relay that may be alive | not run | not run | 21.9% | 19.6% |
| for 3 days, and kept when another home takes it | 312,701 | 65.3% | 27.7% | 16.7% |

- Long grants burn seats, since each change of standby holds one for three days. So most homes have no standby when the council fails.
- The portal cannot apply the shared budget for doubtful refills, so a Sybil that knocks relays out learns more, unless homes in doubt get no standby.
- The last row left two clients in five unserved in calm times, and broke P5 once in some runs. We did not trace either.

The fourth row is tolerable, and is the only design that could meet the target. It was not built, for what the model leaves out. While the council is slow, it may give a standby to another home as the portal releases it to this one, or
the first relay may return: the home then has two live relays, against P5. Preventing that is the two-step release that [310](310-five-seats.md) has just removed. The portal would also have to find relays gone with no word from the council,
which is what protects a site that is cut off with most of its relays. We estimate 200 lines or more, to help for some hours of an outage.

**Not tried.** A seat that names no relay, for the portal to fill: a portal on an old disk would fill it twice.
