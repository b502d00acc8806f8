# 1162: A crowd at a `tls` relay

**Problem.** With a tenth of a core, a `tls` relay connected almost none of 350 people ([1040](1040-a-crowd-at-a-udp-relay.md)). It began every handshake, and each later step of one waited behind all the hellos that had come since.

`bench/border`'s `crowd`, with the site fixed as Traefik, whose RSA costs most. Each person who connects begins an endless download. The two cores were on a busy machine. Each figure is one run.

| design | connected in 20 s, with a tenth of a core | with a quarter, all connect: p99 in seconds |
|---|---|---|
| before | 3, 66, 2 | 10.3, 3.4, 3.8 |
| only skip hellos whose dialers have hung up | 63 | |
| the servers' gate, newest first, with bursts of 1 | 349, 164 | |
| of 4 | 341, 141, 213 | 5.6, 7.1, 5.9 |
| of 8; 64; 1,024 | 230, 127, 170; 64; 22 | |
| that gate, oldest first, and skipping by a peek at the socket | 283, 271, 264 | |
| **a place for each processor, oldest first, and skipping by a read ahead** | 227, 239, 225 | 3.9, 5.1 |

In a run of 60 s, 77 connected before. Now all did, with p50 17.5 s and p99 34.8 s.

**Why not newest first,** as 1040 proposed? The portal's probe would pass while older dials were still unanswered. That is what a block looks like, so by reading the client's rule, people would pay to leave. It is the commit "Begin the newest of a crowd's tls handshakes first".
The gate with the oldest first was a little better than what was chosen. But a job that is evicted stays in its queue, so one network's flood would delay the rest, and Windows has no such peek.

**What remains.** The crowd's dialers are not the client, so payments were not counted. `tls` still has no cheap way to say "no room". A probe that waits too long fails, so such a relay can be replaced, under limit 49.
A client's hello whose sender closes its half goes unanswered if it has to queue, where the real programs would answer.
