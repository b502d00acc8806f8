# 1130: The bound on slack is kept

**Problem.** [1024](1024-slack-and-a-waves-tail.md) suspected that one late timer makes a wave's tail, by giving 14 s of slack. Its bound, half the age of the search, lacked repeated runs.

The first 45 s of `wave` ran in turn on 0a234918, and on that with the bound, on 32 cores. These are p50 and p99 for people online, and then the seconds for which the cores waited for their host.

| | without | with |
|---|---|---|
| a quiet host | 10.2, 13.1 (4); 9.5, 12.6 (3) | 9.9, 12.9 (2); 9.9, 11.1 (4); 9.9, 12.5 (2) |
| a busy host | 12.0, 20.8 (344); 11.6, 25.2 (605) | 66, 90 (1,846), void |
| the clients' processes are stopped for 1.2 s, 3 s after the block | 10.7, 23.6 (5) | 13.0, 24.2 (769), void |
| that run's crowd: p99, and p99 by any path | 22.1, 20.0 | 16.1, 10.0 |
| 16 threads, void | 58, 91 (101) | 47, 105 (127) |

Nobody moved by mistake. The three runs with a p99 of over a minute violated P1 and `recovery`. The one on 32 threads had collapsed in its warm-up, and replaced 64 sound relays.

**The cause is proved:** on a quiet host, a stop of 1.2 s added 11 s, and kept people from the lifeline too. So does a busy host, which explains why single runs varied.

**The bound's gain is less well shown.** Its run with the stop met a busy host. Without one it gains under a second, which is within the spread. In the simulation a stall no longer delays a search (`TestAShortStallDelaysASearchLittle`).
It is kept because a phone stalls for a second far more often than it shares a processor with a thousand other clients. It does not prevent a collapse, and these runs cannot rule out that it makes one likelier.
