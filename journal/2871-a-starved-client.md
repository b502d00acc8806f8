# 2871: A starved client did not know it

**Problem.** Machines of phones that fell behind collapsed ([2710](2710-where-the-time-goes.md)). Yet clients had a rule for that: when their timers are late, they add *slack* to every wait. Its tests passed on the fake clock.

**How we knew.** 629 clients got 0.6 of a core, and each logged its actions. The median person waited 12 s for a lifeline, and **the slack was zero throughout,** even at its 90th percentile.

**Cause.** Go runs a goroutine that a timer has woken next, ahead of the queue. One that the network has woken joins the back. So the machine's steps were on time while its answers lay unread for seconds.
To the client that was a bad line and slow gateways. It hedged, pinged and gathered trials that could not count, and each of those took the same short cut.

**Fix.** After its alarm the driver yields once, so that it goes to the back of the queue before it reads the clock. Nothing in the rule has changed.

## Result

By itself, with one program in which the yield could be switched, and the clients on one core beside two busy loops:

| one run each | any path: p50; p99 | a relay: p50; p99 | gateways for each person: connections; requests |
|---|---|---|---|
| without | 11.8; 27.1 s | 27.2; 40.2 s | 2.7; 23.8 |
| with | 10.0; 18.0 s | 20.1; 27.3 s | 1.2; 12.9 |

Two more runs with it had a p99 of 19.3 and 22.2 s for a relay.

The trial `overload-short-phones` gives them 0.6 of a core, where the wave would use 1.2 to 1.4. In turn, with [2870](2870-a-clients-processor-again.md)'s changes too:

| | any path, p99 | a relay, p99 | connections; requests |
|---|---|---|---|
| before | 39.5, 31.3 s | never, 45.2 s | 3.4, 3.3; 28, 27 |
| after | 11.4, 25.1 s | 29.5, 41.5 s | 1.5, 1.5; 12, 12 |

The last of those shared its four cores with another run, by mistake. The trial itself passed on the latest code with 33.8 s, against its term of 38, on a busy host. Without any throttle a person made 9 to 12 requests, so a starved client now does about the same work as any other, later. Nobody paid by mistake.

## What is left

- It needs the queue to be Go's. If the kernel starves the whole process, its timers are late anyway.
- The lifeline's handshake has no priority over the rest, so traffic comes at about half of the drain.
- One client of 1,500 sent no control for 52 s after a late one. [2841](2841-what-a-round-costs.md) mends that.
