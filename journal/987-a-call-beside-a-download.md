# 987: A call beside a download

**Problem.** With [short queues of our own](986-one-multiplexer.md), a call on `tcp` still took 400 ms beside six downloads at 5 Mbit/s, and 640 ms beside one at 50. The floor is 190.
`ss` showed 20 to 60 KB unsent, but a round trip of up to 300 ms on a line of 150: BBR fills the bottleneck's queue. The relay's reads also stopped for 450 ms at a time. No order of frames helps with that.
A first guess, that accepted sockets lost `TCP_NOTSENT_LOWAT`, was wrong.

**Choice.** The sender limits what is in flight from end to end, to the line's rate times a round trip and a quarter. That needs nothing new on the wire, since a data frame can be a ping, and it holds for every carrier and both ways.
A tight limit starves a lossy line, where an ordered stream needs several round trips in flight. So it applies only while datagrams flow to a port other than 53 or 443. A call that runs over TCP does not get it.

| step (one run each) | result |
|---|---|
| rate taken as bytes answered in a round trip | 273 ms at 5 Mbit/s, but 489 at 50: after a loss much is answered at once, which looks like a faster line |
| rate no higher than it was sent at | 248 and 245 ms |
| pacing, on a simulated line | the longest wait fell from 274 to 123 ms, because the line is no longer refilled in one burst |
| probing faster only while the rate is rising | 123 to 77 ms |

**Cost.** During a call, downloads get 3.9 to 4.3 Mbit/s of a line on which Hysteria's get 4.6. At 50 Mbit/s they got 29 to 34, before the limit began from the rate already seen. With 1% loss they got 10, and 10 to 23% of datagrams were still late (one run, before pacing).
Only unreliable datagrams would mend that.

**Without a call** there is a loose limit: what the line delivers in 1.2 s. A web server or a kernel other than Linux takes a whole window, and behind nginx a request had waited up to 6.4 s. On `tcp` at 50 Mbit/s a request beside a download waits about 650 ms, where it waited 430 beside one of half the speed.
