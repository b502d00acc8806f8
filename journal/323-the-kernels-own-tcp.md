# The kernel's own TCP

**Result.** The imitation does not flatter these figures. With real delay, slow start and timers, `wave.toml` gave what it gives imitated.

| 150 ms, one run each, on nine machines | those online: p50, p99 | the crowd: p50, p99 |
|---|---|---|
| imitated, before [322](322-relays-that-die-together.md) | 3.08, 9.09 s | 1.08, 2.29 s |
| kernel | 3.04, 9.18 s | 1.08, 1.97 s |
| kernel, 1% lost each way | 3.17, 9.55 s | 1.11, 2.10 s |
| imitated, after; the worse of two | 3.16, 3.64 s | 1.09, 2.24 s |
| kernel, 1% lost each way | 3.09, 3.93 s | 1.10, 2.35 s |

`flash-crowd` had a p99 of 1.45 s with the kernel's TCP. The same crowd in `flash-online`, imitated and on the same machines at the same time, had 1.48 s.
Slow start costs nothing because no flight before a first byte fills ten segments. It would matter to a large page, which these runs do not time.

**How.** Delay on whole machines would also have slowed the relays and nodes that share them with the clients. So clients mark their packets, and
`bench/delay` holds those of marked connections in a netfilter queue, with segments of 1,460 bytes. A 200 KB transfer through it begins with ten segments and grows from there.
In these runs no packet left the queue over 60 ms late. Blocks, and the round trip between servers, were still imitated. Loss was independent, not in bursts.
