# Where a wave's processor time goes

**Result.** The largest cost was lookups that could find nothing. Without them, 2,000 people online on one 8-core machine wait 4.5 s at p99, not 7.4.

**How we knew.** `perf record -g` over whole runs, cut to the seconds of the wave and split by role. The council needs about 2 s to find
a relay dead and seat another. After 0.7 s everyone on that relay asked the replicas as well, three times on average, and opened the dead
relay's registration with a pairing each time. That was a quarter of the clients' time, and most of the nodes'.

One run each, on `wave.toml` at about a quarter of its size:

| | p50 | p99 | clients' time for each ask |
|---|---|---|---|
| replicas asked after 0.7 s | 5.3 s | 7.4 s | 30 ms |
| and packed clients and relays collect garbage a quarter as often | 4.9 s | 8.8 s | 25 ms |
| and replicas asked after 3 s (2 s in this run), or as soon as a complaint fails | 3.7 s | 4.5 s | 22 ms |

The second row changes only the test: one collection stalls a thousand clients together, as no phone's does. Its own gain is within the noise,
and a part of it is lost again to page faults. The price of the third is that a council which hangs, without failing, delays a successor that the nodes already have by 2.3 s more.

**What is left** has no hot spot. In the clients: page faults 20%, the uTLS handshake 9%, the pairing 9%, sealing 5%. Tunnels that are merely open cost the
whole test about 0.9 of a core for each thousand, mostly in system calls and waking. Gateways' admission never showed in a wait.

**A feedback loop remains.** Once processors are short, answers come late to people whose relay is sound, and their searches use more.
With 3,000 online on eight cores, a wave never ended, with the old client or the first new one. In the test all roles share processors, so this overstates it.

**Wrong guess.** We expected to replace the BLS library. Its work is about 5% of the whole. No faster curve was at hand as a kyber suite, and
an adapter of our own would add shipped cryptographic code, so it was not tried.
