# A node needs a place on the list, and places come slowly

**Problem.** Every node that had solved a puzzle and stayed up was listed, four to a /24 or /48. One IPv6 /32 has 65,536 of those.
In `scenarios/brief/flood-nodes.toml` the censor has 64 nodes, against 60 honest ones, and gives each of its sixteen /24s a /16 of its own,
which is the worst case for us.

| | its nodes in the last directory | its rows there | regions eclipsed over the run | lookups failed |
|---|---|---|---|---|
| before; nodes misroute | 64 of 124 | 11 of 18 | 14.7% | 13.2% |
| before; nodes lie about the time | 64 of 124 | 9 of 18 | 11.6% | 4.0% |
| after | 16 of 76 | 0 of 11 | 0.5% | 0.4% |
| after, and nodes no longer set anyone's clock | 16 of 76 | 0 of 11 | 0 | 0 |

Its nodes are in use only for the last quarter of a run. The second run broke P2 22 times and `recovery` 11 times. The third broke `recovery`
twice: two relays wrote to a row with four of the censor's nodes, and then wrote nothing for the next epoch. Nodes could still set a relay's
clock in that build, and no limit on their number cures that. The fourth broke nothing, but by chance it looked in no eclipsed region either.

**Choice.** Admission stays cheap, and is bounded at 64 nodes for a *wide prefix*, a /16 or IPv6 /32. What is scarce is a place on the list.

- A wide prefix has one place, or one for every 64 wide prefixes on the list. A fixed number would be too many for a small network or too few for a large one.
- The list gains a sixteenth each epoch, and at least one node. Those proven longest go first, so a flood delays later comers by its own length and no more.
  Serving the emptiest prefixes first would have let a censor with fresh ones starve the rest.
- A node keeps its place while it is down, until it is forgotten. Otherwise an outage, or a flood of packets, would put honest nodes at the back of the queue.
- A list that is short of `min_nodes` or of a row borrows what it lacks, from each wide prefix in turn. Before, it took every node on probation at once.
  Borrowing also lets a demo run in one /16.
- A row has as few nodes of one wide prefix as the list allows: one, where there are seven such prefixes.

**How fast?** The council's state, with the censor's nodes all applying at once. Each cell is the share of rows in which it has a majority, after
4, 12 and 40 epochs.

| growth an epoch | 60 honest, one /32 | 60, sixteen /16s | 60, 1,000 /16s | 1,000 honest, 1,000 /16s | epochs from 7 nodes to 100, and to 10,000 |
|---|---|---|---|---|---|
| 1/8 | 0 | 3.5, 3.5, 3.5% | 21, 93, 100% | 24, 50, 50% | 26, 66 |
| **1/16** | 0 | 2.2, 3.5, 3.5% | 2.2, 45, 100% | 3.4, 50, 50% | 47, 124 |
| 1/32 | 0 | 0, 3.5, 3.5% | 0, 6.3, 79% | 0.5, 13, 50% | 75, 230 |

The rate only buys time; the prefixes set where it ends. A sixteenth is 27% a day, which lets a network reach full size in a month. A thirty-second is 13%,
so a network that replaced a fifth of its nodes daily would shrink. Against 1,000 honest nodes, sixteen /24s win 0.09% of rows.

**Limits.**
- A censor with more /16s than the honest nodes have wins in the end. Operators get 17 epochs' notice, and have no way to bar a prefix.
- Whoever has a wide prefix's place keeps it. A censor that comes first to a popular provider's /16 keeps honest nodes there waiting.
- Nodes leave the list as fast as they die. Keeping dead ones would do more harm than it prevents.
- The nodes that a network opens with all have places. Found it from seven or more /16s: a row takes one node from each before it takes a second from any.
- With `shared_hosts`, as in runs on many machines, only the rate is limited. The model applies neither limit.
