# Where the crowd waits

**Question.** Which step makes the slowest 1% slow? Each ask records its time in each of the client's phases.

**Result.** At d39cb7e, on 32 quiet cores, with 500 nodes, 2,000 relays and 100,000 clients. Each is the first minute after
a wave, run twice by `varnia run scenarios/brief/NAME.toml`. Every ask connected, and no promise was violated. About 41% of
the askers were stranded, 49% in `lossy`, and the censor knew 14% of the relays.

| | asks a second | p50 | p99 | slowest | target for p99 |
|---|---|---|---|---|---|
| `rush` | 333 | 1.25, 1.23 s | 2.35, 2.29 s | 3.9 s | 5 s |
| `spike`, losing a gateway, a portal and a council member | 278 | 1.29, 1.25 s | 2.35, 2.31 s | 3.6 s | 10 s |
| `lossy`, 300 ms and 3% | 56 | 3.74, 3.65 s | 6.16, 6.35 s | 10.9 s | 15 s |

Nothing queues. There are three kinds of ask, and each takes what its round trips add up to:

| the client's relay | wait at 150 ms | made of |
|---|---|---|
| works | 0.70 s, or 4.7 round trips | four across the border, and two between relay and portal |
| is dead, and was replaced | 1.2 s | a lookup, which finds the successor, and a dial |
| is blocked | 2.2 s | 1.1 s of silent dials while the council checks, 0.4 s to redeem, and a dial |

So the p99 is simply the blocked client's path, and half of that is the wait before it gives up on its relay. Shortening it
would spend vouchers on lost packets, for a target that is already met, so it was left alone.

`spike` once more at 48cef60, after the change of 071: p50 1.25 s, p99 2.30 s.

**Newcomers.** `varnia run scenarios/flash-newcomers.toml --real-puzzle`, once, at 7e15231: all 184 connected, with p50 31.5 s
and p99 51.2 s against a target of 60 s. The puzzle, slowed to 15 ms a hash, was 29.7 s and 49.3 s of that. The other 9,816
had a p99 of 2.64 s. The first try connected nobody: all 2,000 relays were solving the real puzzle too, to enrol.

**Wrong guesses.** We expected trouble from the reserve running dry, from cold connections and from a portal's death. At
this size none showed: the five seconds after the three kills had a p99 of 2.4 s. The trouble was processor time (071).

**Load.** In `rush`, the busiest council member used 57 s of processor time over the run's 110 s, a portal 49 s, a gateway
31 s and a node 1 s. In `lossy`, with a sixth of the asks, a member still used 41 s and a portal 34 s: much of their cost is
not the crowd's. A portal with 2,500 idle relays used about half a core, most of it on the trunks' heartbeats.
