# 946: Who may spend a relay's month

**Problem.** Once [a spent relay stands down](945-a-spent-relay-stands-down.md), one heavy user can end a relay in 28 hours, a censor can drain each successor in turn, and a home can be given a relay that has almost nothing left.

## A censor that drains relays

The first guess was that the budgets already covered this, since a spent relay was reported as given up. They did not: doubt lasts an hour, and draining takes longer.
These runs are of `attacks/knock-out-silent` with `--drain 28h`, for 30 days and one seed. The censor fills each relay's whole rate, and has no ration.

| censor | size | relays known: peak, mean | people's paid moves, per 100 clients |
|---|---|---|---|
| knocks out | a twentieth | 23.2%, 20.7% | 7.8 |
| drains, and a spent relay is given up | full | 37.3%, 30.5% | 3.4 |
| drains, and a second spent relay is charged to the network (chosen) | a twentieth | 19.3%, 9.8% | 21.8 |
| the same | full | 20.4%, 8.6% | 20.4 |

So a home has one free successor a week for a spent relay. Further ones come from the budget for doubtful refills. When that is empty the home gets none and its people pay, which is the cost in the last column, and would befall an honest home that heavy too.

Counting a spent relay for a week against *any* loss was rejected by reasoning: a fifth of relays leave each day, and busy homes would empty the budget. So a censor that both drains and knocks out can have a third relay of a home. That was not modelled. One that knocks out for 12 hours knows 35.9%.

## Rations

An address has a tenth of the month at full speed, and then 32 KiB/s. One that takes all it can uses 138 GB of 500, where it took all in 28 hours: `TestOneUserCannotUseUpTheMonthlyCap`.
It is slowed and not refused, or it would pay, and spend another relay. Each connection keeps 4 KiB/s, or a crowd behind one address would have bug 270 again. So many connections or addresses get round it (limit 293), and the budget is the defence against those.

A table of addresses would tell whoever seizes a relay who used it all month. So there are 4,096 counters under a keyed hash, in memory. Each neighbour has one chance in 4,096 of being slowed with a heavy user. The memory does still show whether a suspected address's counter was used.

## Sizing

A relay told the council once that it bore a user for each 512 MiB of its cap. It now goes by what it has left, at 256 MiB a day for four days, and says when that changes: 465 users when fresh, and 93 after 400 GB.
The need of one user is still an estimate, since a relay is not told how many it has. Sizing for the whole month would give 60 users, and caps of 100 already cost service in a siege (journal 307). The model has no honest traffic, so how often honest homes spend a relay is not measured.
