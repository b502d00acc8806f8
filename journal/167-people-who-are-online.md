# People who are online

**Problem.** In a live run each ask opened a client and closed it again, so nobody was connected when a wave came. That hid the time
that it takes to notice a dead relay, the fate of downloads, and that everyone on a relay is cut off in the same instant.

**What begins the ask.** It is timed from the fault, which is found in the plan and not by the client. The person may want a page at that
moment, or sit idle until the client notices. Both were run on `promises/online.toml`: 990 tunnels, a clean line of 150 ms, one run each.

| the person | asks | p50 | p99 | unnoticed, p50 and p99 |
|---|---|---|---|---|
| wants a page at once | 365 | 5.6 s | 6.1 s | 3.2 s, 3.3 s |
| waits for the client to notice | 365 | 7.8 s | 26.9 s | 6.5 s, 26 s |

The first was chosen, since an ask is someone wanting a connection. The second measures the pace of idle pings, which nobody is
waiting on. It flatters the client even so, because these tunnels were under a minute old and still pinged often.

**Where the wait goes**, in the first of those runs, as medians: 3.2 s unnoticed, which is the tunnel's patience with an unanswered
request; 0.9 s connecting, the dead relay being dialed again; 0.75 s asking the council; 0.46 s re-hopping; 0.2 s for the first byte.
The crowd beside them, who open a client, waited 1.9 s. An earlier run, before relays used the carriers, gave 5.95 s and 6.3 s.

**Downloads.** A tenth of online people have one, at 2 KiB/s, since each costs four sockets. The checker counts one as resumed only
if good bytes follow the end of the ask. In three runs 41%, 66% and 40% were resumed, of 35 to 39, and no byte was wrong. A successor is
sought at the same portal, but a re-hop is not, and a session cannot follow to another.

**At full size.** `brief/online.toml` had all 15,076 tunnels up at time zero. The run was void: other work had the machine's load
near 200, 1% of asks began 26 s late, and the p99 was 119 s. So was a run at a fifth of the size. In that one a process held 290 KB of heap for
each client, a quarter of it in the border's read buffers. Those now shrink again, and there is a process for each thousand online clients.

Two later runs were void too, and worse. At full size and a load of 260, 0.3% of online asks connected. At a fifth of the size and a load
of 150, with clients connecting at half the pace, 3.5% did: pages stopped coming 8 s into the warm-up, at about 1,300 tunnels, and nothing had recovered
three minutes later. That run counted 4,536 mistaken re-hops, 20 violations of P5 and 10 sound relays retired, and portals could not reach
the relays' ports. The cause was not found. It may be a starved process of relays, or retries that keep an overload going. No run of over
1,000 tunnels has been valid, and none was made on a quiet machine.

**The figures.** `mistaken_rehops` left out a client that leaves a full relay, which names no identity as it pays. It now counts those.
It still cannot see a voucher that the council spent without the client's hearing of it.
