# 986: One multiplexer of our own

**Problem.** Beside Hysteria on the same two hops (`bench/border`, at 93e123e8), a download got 20 Mbit/s of its 43, and an upload 8. A call beside six downloads took 2.8 s.
Four fixed windows stood in series, and everything waited in one queue. To bound yamux's memory we parsed its frames from outside, once for sessions and once for uplinks, and we hid its deadlines and its queue behind a pipe and a goroutine for each stream.

**Options.**

| | measured | why not |
|---|---|---|
| Large fixed windows in yamux | 44 Mbit/s both ways, but a request beside a download waited 4.2 s, not 0.7 | It cannot shrink a window, order its queue or share a limit on memory. Each would be one more wrapper |
| That, with a second connection for calls | 276 ms, by a stand-in | A censor sees two connections, and a portal holds two sessions |
| QUIC from client to portal | Not built. Our `udp` carrier gets 0.14 to 0.4 Gbit/s from a core, and Hysteria 1.4, where the portal had 1.7 | Most relays have no datagrams, so there would be two stacks, and the dearer one at the portal |
| **Package `mux`** | Below | Chosen |

The first two rows are trials on 2c2c532b that were never fit to commit.

**The design.**

- *The transport pulls.* `mux` has no goroutine. `Fill` is called when a connection can take bytes, so the order is decided last: streams with under 2 KiB first, and then turns. The session lost its receive buffer and its own flow control.
- *Windows follow readers.* A sender says when it is blocked. If its reader is then waiting, the window grows; if over a quarter of it stays unread for a round, it shrinks. On an uplink that sizes the relay's queue to each client's line, with no measuring of round trips.
- *One limit on memory.* Granting windows from a budget fails, because idle streams keep their grants. So the sender counts what is unread, beyond 16 KiB a stream, against 12 MiB, and a stream takes at most two thirds of what the others leave. Stalled streams slow the rest, and never stop them.
- *Bytes are packed,* so tiny frames cost nothing extra, and both parsers are gone.

**What each step gained.** Four cores of a busy machine, `tcp` unless it says otherwise.

| step | gain |
|---|---|
| `mux`, with `TCP_NOTSENT_LOWAT` on carriers' sockets (one run) | down 20 to 42 Mbit/s, and up 8 to 42; at 200 Mbit/s, 21 to 124. A call beside six downloads 2,843 to 407 ms; beside eight neighbours 658 to 247 ms |
| the same, with copies of 64 KiB that hold no buffer while idle (two runs) | a portal's core 1.67 to about 1.95 Gbit/s |
| four records in one write (two runs) | 1.95 to 2.2 |
| `udp`: trains of datagrams, with no timer or allocation for each (two runs) | a relay's core 0.13 to 0.2 Gbit/s |
| no shrinking of a window that is read within 25 ms (one run, on quieter cores) | a portal behind a `udp` relay on loopback 0.4 to 1.0; that relay 0.2 to 0.34 |
| a session's windows grow eightfold, not fourfold (two runs) | with 5% loss, up 16 to 18 became 28 to 33 Mbit/s; other runs of the first gave 26 and 29 |
| a limit of 28 MiB for Go in a client (one run) | `udp`'s peak: 50 to 39 MiB in a transfer both ways, and 85 to 54 with 250 stalled downloads. `tcp` stayed at 30 and 46 |

[performance.md](../docs/performance.md#carriers) has the whole, and [987](987-a-call-beside-a-download.md) the rest of the calls' gain.

**Wrong guesses.** The first window had no clock. With a near portal it shrank to 32 KiB at any speed, and frames of 4 KiB tripled the portal's time. And streams that had ended were given no credit, so half-closed ones kept the shared limit; that was found independently.

**What misses.**

- *5% loss.* Plain TCP gets 38 Mbit/s over these hops, and we get 27 to 33. We think that each growth of a window waits behind lost packets, but have not traced it.
- *A `udp` relay.* Its profile has 25% in waking threads, 16% in sending and 15% in QUIC. Letting QUIC itself make the trains would remove a hand-over for each packet.
- *A portal.* 45% is the kernel, 19% ChaCha20 on the uplink, 11% AES-GCM and 12% copies. AES-GCM on the uplink would save under a tenth, and Go's is not constant-time on the cheap boards that volunteers use, so it was left.
- *A client's memory.* Over `udp` with 240 stalled downloads, what is live exceeds Go's limit, and the collector runs without pause. A 30 MB download beside them took 8 s or over 15, against 3 to 4 with no limit. With 20 stalled there was no difference. That was found independently, and is not mended.

Not begun: relays whose kernels lack BBR, and choosing a near portal.
