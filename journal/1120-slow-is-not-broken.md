# 1120: Slow is not broken

**Problem.** A relay that was only short of processors was replaced after 20 to 30 s, against P5 ([1010](1010-the-whole-country.md), [1023](1023-a-relay-that-stands-still.md)).
To its portal it looks like one whose line keeps dropping out, and that one must go within the minute. But the relay itself can tell which it is.

| option | |
|---|---|
| The portal excuses any relay whose answers come over 1.25 s late | Built, in the commit "Excuse any relay whose answers come late". It also keeps a relay whose line is out for 4 s in 6, for over 4 minutes, so two tests of the minute fail |
| Take the answer of a relay's kernel for a sign of life | Not built. `udp` has none, and a process that has hung for good has one |
| **The relay says that it has waited for a processor** | Chosen |

**The rule.** A relay sets a timer each second. If that is 0.5 s late, it sends the message that it already sends when it turns a client away. The portal then begins its count against the relay again, until the trouble is 4 minutes old.
That message also moves `carrying`, so a connection that stalled meanwhile is no evidence of a block. A hostile relay gains nothing: it could already hold its users as long by saying that it is full (limit 44).

A relay that stands still can say nothing. So the 5 s that mere silence must last become four times its longest recent stall, if that is more. The slow verdict still comes after 20 to 30 s.

| in the simulation | before | after | by |
|---|---|---|---|
| it stands still for 3 to 4.95 s again and again, and says so | 26 to 31 s | kept for over 4 minutes | its word |
| it is heard, completes no handshake, and says so | 20 s | 4 minutes | its word |
| its stalls grow from 2 to 6 to 18 s | 5 s into the second | kept | both |
| it dies in silence, just after a stall of 2 s | 5 s | 8 s | the cost of the second |

**On real processes.** 40 relays ran in eight processes, for 200 people online and a crowd of 500. For 65 s one process was stopped for 2 to 4.5 s at a time, with 0.1 s between. Another ran for about a millisecond in each 0.3 s.
The checker was told of no fault. There was one valid run each, side by side, and nobody paid in either.

| | successors, each a violation of P5 | the crowd's p99 |
|---|---|---|
| before | 6 | 29.9 s |
| after | 0 | 15.8 s |

**What remains is limit 47.** In one run a relay that has never been late stands still for 6 s. In the other it has hung for good, or lost its power.
For those 6 s it runs no code and nobody hears it, so the runs are the same to everyone. The second needs a successor within some bound, and the first gets one if it outlasts that.
Likewise, a relay that says for ever that it is short may be hostile, so its word must have a bound too. Ours are 5 s and 4 minutes. This was checked independently.

**Cost.** An idle relay now wakes once a second. It sends nothing unless it was late. A relay whose *line* is too bad for handshakes is still given up in 20 to 30 s (limit 49).
While a relay keeps being late, a censor that cuts its connections after the handshake cannot be told from that. Its users then stay on the lifeline until their doubt ends.
