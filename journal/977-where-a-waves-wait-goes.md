# 977: Where a wave's wait goes

**Problem.** `wave`'s p99 was 8.9 to 16 s against a target of 4 s, and untraced.

A tenth of it, on five cores that were not full, had a p50 of 4.9 s and a p99 of 6.5 s. These are seconds after the fault, from logs of every action.

| dead relay | s | blocked relay, on `udp` | s |
|---|---|---|---|
| the client notices | 0.8 | the client notices | 0.6 |
| it has a gateway, and asks | 1.3 | it has a fact | 1.5 |
| the portal's verdict | 2.9 | it pays | 4.4 |
| the successor has registered | 3.7 | it has a new home | 4.9 |
| the client knows | 4.3 | | |
| it has a tunnel | 4.7 | it has a tunnel | 5.3 |

The client's own changes then brought paying to 2.6 s. Reports no longer wait for notices, which saves about 0.3 s.
So a dead relay takes over 4 s on idle servers. The verdict's 1.5 s was left alone, since it is what lets a blip pass.

**Notices.** Each lost or seated relay has [14 notices](960-notices-at-the-replicas.md) sent to eight nodes. At the peak those took a quarter of all processor time, mostly in nodes that write their whole file for each.
In a die-off, those for epochs that no relay can use yet are now spread over 45 s. The nodes' use fell from 1.2 cores for 6 s to 0.7 for 3 s, and p50 from 8.5 to 4.6 s, together with the client's changes.
The cost is that a small portal now has the gap that a large one had: if it stops within those 45 s, the rest are never sent. Unsent notices are [now kept on disk](960-notices-at-the-replicas.md), so that takes a lost disk too.

**Processor time.** Outside the peak, 45% of a portal's and 35% of a gateway's is Go's scheduler sleeping and waking. The figure for an ask also counts the warm-up and the idle council. Nothing else was over a quarter of its role.

## Measured

`wave` on 32 cores, with the commits in turn. Each had 153 successors, and 13.9 to 14.1% of relays known. The gain is that of every change between them, Varnia's own included.

| commit | online: p50, p99 | crowd: p50, p99 | moves; mistaken | servers' seconds an ask |
|---|---|---|---|---|
| 2c2c532b, void | 11.2 s, 15.8 s | 1.08 s, 11.5 s | 2,051; 23 | 0.207 |
| 2d9550a4 | 5.2 s, 7.2 s | 1.28 s, 4.4 s | 2,026; 0 | 0.177 |
| 2c2c532b | 7.4 s, 9.0 s | 1.07 s, 6.4 s | 2,026; 0 | 0.189 |
| 2d9550a4 | 5.7 s, 10.0 s | 1.28 s, 4.4 s | 2,209; 0 | 0.172 |
| 2c2c532b | 7.2 s, 8.7 s | 1.07 s, 6.3 s | 2,026; 0 | 0.186 |
| 2d9550a4 | 5.4 s, 6.9 s | 1.28 s, 4.4 s | 2,026; 0 | 0.175 |

Both targets, 4 s and 0.08 s, are missed. Of about 1,000 CPU seconds the council took 360, portals 315, nodes 195 and gateways 117. In the fourth run 40% of the crowd was stranded, and not 37%; that and its extra moves were not traced.
