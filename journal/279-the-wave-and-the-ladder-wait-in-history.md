# The wave and the ladder: built, and not yet in the tree

Commit 33ff31c has a new client, a new rule for paying, sessions that cross portals, five seats, the ladder, and two programs. It is in main's history, but **its
changes are not in the tree**, because its checks are not complete. To go on, `git read-tree -u --reset 33ff31c`, and commit: of main's it lacks only this page and a tidied test.
Its journals 280 to 361 have the designs, the rivals and the commands.

| | 96af294 | there | target |
|---|---|---|---|
| `wave`, p99 of those online (f55731a, three runs on 32 cores; all stranded, 14% known) | 5.7 and 5.8 s | 4.2 to 4.5 s | 4 s |
| their downloads that go on | 59 and 63% | all | 98% |
| the crowd beside them, p99 | 1.7 and 1.8 s | 2.1 to 2.4 s | |
| servers' time for each ask in that wave | 0.12 s | 0.16 s | |
| `flash-online` (bf11326, once) | 14.3 s | 4.4 s | 4 s |
| `flash-crowd` on the kernel's TCP (bf11326, once; 38% stranded, 14.6% known) | | 1.45 s | 1.4 s |
| 100,000 complaints in a second (once) | | 13.4 s | 10 s |
| `slow-council`: p99; mistaken re-hops | 97 to 113 s; 137 and up | 91 and 98 s; none | 20 s; 20 |
| `blips`: vouchers | 53 to 63 | 0 or 1 | 5 |
| the four `habits` scenarios, worst of five seeds | | all met, but not against a flood's best answers | |
| lines: all; `hopscotch`; `seating` | 40,342 | 37,534; 19,949; 2,199 | 35,800; 18,500; 2,200 |

## Before it enters the tree
- `.ci/run` has never passed on it, and the last merge was only vetted. `TestLookupsNeverMissAcrossEpochs` failed once at fc58a7c, on crowded cores, with "no gateway can be reached".
  That is not traced: 15 more runs that logged each try's error had none.
- The promises were checked at f55731a (its journal 350), and no valid run broke one. `cheap-attacks`, `rough-crowd`, `poisoned`, `mute-site`, `slow-council` and `floods` had no run that counts there.
  Seating and the commands have changed since.
- That journal lists checks that became weaker and are not restored, and four mended ones that need a second reader.
- Most rows above lack their three valid runs. `frozen-lines-small` (96 s against 85) and `trapped` (4.8 s against 3.6) are worse, and so is `recovery` on lines of 2 to 3 s.
- Short of processors, a wave can collapse and not recover, as it can at 96af294. An endless loop in the new client was mended after those runs, so measure that again.
- Seating departs from its plan twice: homes of 16 on the top rung, and a home retires when a quarter have left.

## Faults that were found there, and that the tree may share
- One lying member of seven can turn two honest "alive" into an agreed "unheard", which can cost a voucher. The tree has the same count, in `errand/check.go`.
- One portal's junk reports filled the ledger's pool and stopped all redemptions, and one member's changing endorsements had relays briefed without end. Both were shown and
  mended on the new poll (its journal 340), and not tried on the old.
