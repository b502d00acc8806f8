# Directories as files, and other small cuts

**Result.** The mirror of directories went from 629 lines to 562, where a review had guessed 350. Other cuts outside the council took 123.

**The mirror** now saves the signed bytes that it was sent, under the epoch's name, by the same two functions that save the rosters and the clock.
Its cache type and its hook into the fetcher are gone. The guess was too low because the files were never the bulk:

| what is left | lines | why |
|---|---|---|
| answering public questions | 79 | clients and nodes take one row, not a whole directory |
| fetching rosters, time and headers, with hedging and gateways to fall back on | 234 | nodes share it, and servers must start while the council is down |
| asking every gateway before a restore | 78 | or an epoch could get two directories ([121](121-a-restored-council-asks-the-gateways.md)) |
| holding, pruning, and the alarm at a second directory | 171 | an operator can still leave a gateway out of a restore, and nothing else would tell |

**Elsewhere.**

| was | is | lines |
|---|---|---|
| a log handler of our own, to scrub addresses; metrics in families | `slog`'s `ReplaceAttr`; one map of series | 49 |
| a list and a map of connections in `rpc`; two checks of a link's rosters; two verifiers of a solution | the LRU that CometBFT links already; one of each | 46 |
| a node's own signal; three writers of JSON; a chain of socket options | `host.Wake`, `host.WriteJSON` | 28 |

**Not built,** with estimated savings.

| cut | saves | why not |
|---|---|---|
| the portal's cache on the node's log, in place of bbolt | 60 | A log that is cut at a damaged entry brings back grants that were dropped, and a rewrite would hold up reports that a relay is gone |
| a node's log as one file, written whole | 90 | About 100 KB for each renewal, on a volunteer's flash |
| one function for the servers' three hedged races | 25 | They differ in what starts the next try, and in what a loser must close |
| the client's status under the directory's lock | 20 | A crashed client would seem connected while anything else held the directory |
