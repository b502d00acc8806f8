# CometBFT's consensus, without its node

Replaced by [240](240-cometbfts-own-node.md).

**Problem.** CometBFT's `node` package listens and dials by itself, so a member could use neither a source address nor a
proxy. Its state sync wants RPC servers and a trusted height, and runs only on an empty disk. Its signer believes its file.

**Options.** The first two were read, not built.
- *The whole node, behind local forwarders.* Keeps all three problems but the first, and opens ports on loopback.
- *Our own gossip as well.* No polling, but the liveness of a Byzantine protocol would then rest on code written here.
- *Its consensus, reactor, executor and block store; our own links, pool, signer and snapshots.* Chosen. Links are TLS 1.3
  with pinned keys. Nothing is kept on disk but blocks, votes and snapshots; a start replays at most 2,048 blocks.

Entries are verified before a member votes for their block, and not again when it is applied, so replay checks no client's
signature. The state's digest goes in the block's results, not in the app hash, which would force an empty block after each.

**Which line.** v0.38.27 copies its round state every 100 µs, even when idle. v0.40.1 does not. Both were built:

| | v0.38.27 | v0.40.1 |
|---|---|---|
| idle cores a member (4 in one process, CPU time over 5 s) | 0.082 | 0.023 |
| packages in the binary (`go list -deps ./cmd/hopscotch`) | 604 | 893, of which 184 are libp2p and WebRTC |
| peak memory of `hopscotch version` | 24 MiB | 29 MiB |

Every node would pay the last row, against a target of 30 MiB, so v0.38 stays. **The council is therefore not as quiet as it
should be:** about 0.07 of a core for a member alone in its process, and 0.16 was seen in a small live run.

**A member that is down** costs a whole timeout at each of its turns to propose. Heartbeats say who is down, so the others
set that timeout to zero. It changes only timing, so safety is untouched. Seven members, 40 ms apart, 333 entries/s, one
run each on a busy machine (`go test ./internal/council/ledger -run - -bench 'Latency/down=./rate=333' -benchtime 1x`;
for the first column, make `session.absent` return false):

| members down | p50 / p99, waiting | p50 / p99, skipping |
|---|---|---|
| 0 | 0.18 / 0.24 s | 0.18 / 0.24 s |
| 1 | 0.24 / 0.80 s | 0.19 / 0.31 s |
| 2 | 0.37 / 0.95 s | 0.20 / 0.32 s |

A member that sends heartbeats but no proposals still costs the first column.

**At Varnia's size** (2,000,000 identities, 40,000 relays, 10,000 nodes; `go test ./internal/council -run - -bench
'VarniaState|Memory' -benchtime 1x`, one run, busy machine): the state is 220 MiB in memory and 81 MiB on disk. It loads in
1.8 s. Saving it holds up consensus for 0.6 s, once in 2,048 blocks. A lone member with a registration for every home peaked
at 770 MiB over two snapshots; that run had no crowd in flight.
