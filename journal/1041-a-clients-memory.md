# 1041: A client's memory

**Problem.** With 250 stalled downloads a client took 46 MiB on `tcp` and 54 on `udp`, against 40. What was live exceeded Go's limit of 28 MiB, so it [collected without pause](955-the-second-half-on-real-processes.md#findings).
A profile gave: the program's file 15, unread bytes 15, stacks 4, the runtime 4, and on `udp` QUIC's buffers 6. Each stalled copy also kept a buffer of 64 KiB.

Peaks in MiB, from `bench/border`'s `peer-memory`, one run each. Each row includes those above.

| step | `tcp` | `udp` |
|---|---|---|
| before | 46 | 54 |
| a bound on garbage, 2 MiB or a tenth, in place of the limit; only eight large copy buffers | 43 | 50 |
| a shared limit of 8 MiB, not 12, in which reserves count. One stream may have 6 | 35 | 42 |
| a stream that is behind counts 16 KiB more, for its goroutines | 33 | 39 |
| the worst order: three fast downloads stall first, and take all that is shared | 38 | **41** |

[Later](1044-the-tunnel-on-quiet-cores.md), on quiet cores and with a program 3 MiB larger, the last two rows were 38 and 42 on `tls`, and 46 and 47 on `udp`.

A bound on garbage cannot thrash, since the goal always lies above what is live. Relays use it too, with 4 MiB or a quarter: a quarter alone made a small heap collect after each megabyte.

**Cost.** One download is bounded by 6 MiB a round trip, not 8. Beside hundreds of stalled ones, another still gets only 16 KiB a round trip.

**What failed.** Giving the proxy's connections `AwaitRead`, so that idle ones hold no buffer. A type that embeds them and has a buffer of its own inherited it, and hung. An idle copy now just begins with a small buffer.
