# 1072: A stack that holds nothing

**Problem.** Behind the proxy, the kernel holds what a program has not read. Behind a TUN, gVisor does, in our memory, and a phone allows 40 MiB. The first design (62d17a5f) gave each connection 32 KiB each way. It was both too slow and too large.

All figures are from a whole network on three cores, with no added delay. Speeds are three runs, alternating with SOCKS; each peak is one run, with 240 downloads that stall and then are all read.

| design | 200 MB down | up | peak, without the program's 15 MiB file |
|---|---|---|---|
| SOCKS, in all those runs | 0.82 to 1.03 s | 0.80 to 0.99 s | not measured |
| 32 KiB each | 1.75 to 1.95 s | 2.72 to 3.19 s | about 48 MiB |
| Only what the program's window takes, from a shared 2 MiB; packets of 8,192 and not 9,000 bytes | 1.11 to 1.27 s | 1.05 to 1.13 s | 57 MiB |
| And two copies to programs at a time | 1.09 to 1.14 s | 0.93 to 1.02 s | 33 to 34 MiB |

**The window.** A profile of the first showed 15 MB in copies that waited to write, and 12 MB in gVisor. That knows each program's window but does not tell, so the link reads it from the acknowledgements as they pass.
A stalled download then stays in the multiplexer, which has one bound for all. So buffers can be large while there are few.

**A wrong guess.** We expected that to settle memory. The peak rose: when all read again, 240 copies queued for the link, each with a buffer, and gVisor's handling of acknowledgements queued behind them. Taking turns removed both.

**What is left** is mostly the multiplexer's bound, and 5 MiB of stacks. That bound has since fallen from 16 MiB to 12, and five runs peaked at 30 to 31 MiB. Counting the file's pages that is 45 to 46, over the target; with 100 downloads it was 38. The test leaves those out, since they can be dropped and read again. No phone has run it.

**Small transfers** cost the same as through SOCKS here: about 2 ms for 1 KB, and 3 ms for 100 KB. On a real line a new site takes two more round trips, for its name and its handshake.
That was not measured. [1071](1071-a-tun-that-fails-closed.md) says why both are kept.
