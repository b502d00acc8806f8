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
The cost is that a small portal now has the gap that a large one had: if it stops within those 45 s, the rest are never sent.

**Processor time.** Outside the peak, 45% of a portal's and 35% of a gateway's is Go's scheduler sleeping and waking. The figure for an ask also counts the warm-up and the idle council. Nothing else was over a quarter of its role.

WAVE
