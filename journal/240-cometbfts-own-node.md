# CometBFT's own node

**Result.** The ledger is `node.NewNode`, with its links, mempool, stores, replay and signer. It went from 2,653 lines to 1,808, **not to the 900 that
were hoped for**: three of CometBFT's parts lost when they were tried. It is as quick as before, and costs more of everything else.

| one run each, 4 cores (`go test ./internal/council/ledger -run - -bench NAME -benchtime 1x`) | 96af294 | now |
|---|---|---|
| `Latency`, 7 members at 333 entries/s: p50 and p99 | 0.18, 0.24 s | 0.19, 0.26 s |
| the same with two down | 0.19, 0.31 s | 0.21, 0.34 s |
| processor time for both | 17 s | 30 s |
| `Idle`, cores for each member | 0.019 | 0.029 |
| `CatchUp`, 300 blocks under load | 0.9 s | 1.1 s |
| the program, and the peak memory of `hopscotch version` | 43 MB, 26 MiB | 67 MB, 36 MiB |

The last row is libp2p, which `node` imports and we never run. Every role pays it for as long as there is one program.

`flash-crowd` at 0.3 of its size, with the same 55 asks a second, 7 members and 8 cores, had a p99 of 1.50 s against 1.43. With two members killed it was 1.49
against 1.44. That includes the new keys and sealing. At its full size the run was void on that machine.

**Tried, and lost.**

| CometBFT's | what happened | ours |
|---|---|---|
| block sync (5a7a964) | `CatchUp` took 29 s: it applies 20 blocks a second. Its other mode, which was only read, runs once at the start and panics on a full disk | a stream of blocks, which CometBFT checks and applies |
| gossip of entries (8d8ae1b, 150 lines fewer) | `Flood`, with one hostile member: p50 4.5 s, and 28 of 500 entries lost | each sends only its own and has a share: p50 0.30 s, p99 0.46 s, none lost |
| state sync (209e22f, 90 lines more, for old disks only) | it takes chunks that it never asked for, so one member spoiled every fetch for 60 s. Nor can it be stopped. Hashes for each chunk were not built | one file, whose hash over a third of the members give |

The first flood showed CometBFT's gossip winning. The flooder was dropping most of its own messages.

**What else is ours,** and what fails without it.

| part | without it |
|---|---|
| links pass through TLS and a loopback port that accepts once | CometBFT dials for itself, so no `--bind` or `--proxy`. We start only its switch, so it listens nowhere |
| a silent link is dropped in 4 s | `TestForgottenVoteComesBack` stalled: CometBFT waits 105 s |
| waking for another member's entry | `TestEntryThatReachedOneMember` stalls, 3 runs of 3 |
| reminding the signer | `TestForgottenVoteComesBack` signs twice, 2 of 3 |
| a precommit for nothing, when stuck | the same test stalls, 2 of 3 |
| marking the write-ahead log | `TestTwoCrashes` stalls, 2 of 3 |
| no wait for an absent proposer | p99 was 0.95 s with two down ([050](050-cometbft-without-its-node.md)) |
| links to replaced members whose votes still count | `TestRosterPublishedEarly` stalls |
| one long answer at a time for each member | `TestUnreadAnswersAreBounded` |

**Left.** At Varnia's size a snapshot holds up consensus for 0.5 to 0.6 s, and a lone member peaked at 974 MiB, where 050 had 770 (`BenchmarkMemory` at 8b72987, one run).
A member on an old disk serves a since-removed member
until it has applied the amendment, and for 0.1 s more. Flushing links every 2 ms saved a quarter of the processor time and cost 7 ms; it was not taken.
