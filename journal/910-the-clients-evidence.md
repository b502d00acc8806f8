# 910: The evidence on which a client pays

**Problem.** The client paid at a deadline of 40 s, whatever the servers had said, and a dozen rules put that deadline off. In `shaky-lines`, where nothing is blocked, 42 people paid beside 827 asks.
It took any byte from anywhere as proof that its line worked.

**Design.** `paths` dials, and records how attempts fail. `moves.Decide` is a function of that record, the council's word, the portal's newest fact, and controls of the line. It answers with the one thing that is lacking, and the machine does only the work that would supply that.
[The protocol](../docs/protocol.md#the-client-decides) has the rule. The deadline, spells, excuses and offers are gone, and so are the two habits of [917](917-what-the-border-sees-of-a-client.md).

| question | choice | rejected |
|---|---|---|
| Does the line work? | Pings one after another, each judged against the quickest. Only attempts that begin within an unbroken series count | "Something arrived": TCP delivers it after any outage. The handshake's round trip as the yardstick: a front or a proxy is nearer than its gateway |
| How many failures? | 6 against 4 prompt controls, and up to 12 against 10 on a line that has shown loss | A fixed number, which is too slow for good lines or too hasty for bad ones |
| A connection that stalls early? | Download 64 KiB on the next (bug 361) | Counting the seconds for which it answered, which an idle one earns too |
| No room? | Doubt | Paying after 30 s if the portal knew nothing of it. That was built first. A relay at its own cap tells its portal nothing, so bug 44 remained |
| How long has it lasted? | Counted between the council's answers, and kept in the wallet | A time in memory. Someone who restarted the app every 30 s never reached the old deadline, which would explain the person who stayed for 90 s. That run was not traced |
| A dial's round trip? | The line's, plus an extra that rises by 125 ms at most. A flight is dated when TCP connects | The dial's own age, which after a reboot put the next off for up to 105 s |

**The simulation** runs these machines with the shipped `liveness`, `seating` and the ledger's check, from a seed. It catches each of twelve planted flaws. It and the tests on real sockets found these faults in the first version:

- A relay that dropped out for 1 s in every 2 was left. Its portal's run survives such blips, and "two failures over a gap apart" rules out only one. A stalled connection is now given twice the gap to recover.
- With a council 8 s away, evidence was thrown out before the fact that covered it arrived, whenever a connection displaced the lifeline that was the control.
- A relay that let the client in, and evicted it within 10 s, was never asked about.
- A replaced relay that passed only handshakes won every race against its successor, which was then blamed.
- Questions thinned out from the start of an outage, and so came seconds apart just when the line returned.
- A relay that gave scraps began the bound on doubt again with each. The first fix still left it for ever to anyone whose line lost 6% of packets.

**Chance.** Launches that asked to move, of 20,000, with a sound relay that its portal was watching already:

| loss each way | round trip | asked |
|---|---|---|
| 4% | 50 ms to 1 s | 0 |
| 20% | 50 ms to 1 s | 2 |
| 20% | 2 to 3 s | 1 |
| 20%, if one failure were enough | 50 ms to 1 s | 11 |

**On real processes,** one run each, on four cores of a busy machine:

| run | result |
|---|---|
| `shaky-lines`, asking as soon as a relay was overdue | Nobody paid. But nearly every relay was watched, the cores filled, and they stayed full after the faults had ended. Void |
| the same, holding the first question back while the line is bad | Valid. **Nobody paid** in 827 asks, and no relay was replaced. Three lookups of 2,155 took 32 to 37 s, on lines with round trips of over 2 s that lost a fifth of packets. By their size each needed only one round of replicas; where the time went was not traced |
| a `tcp` relay is silent for 28 s, and refuses for 8 | Its 16 users were served within 7.5 s of its return, against 59 to 71 s |
| `starved-wave` | Nobody paid. Void, since the cores were full before the first fault, and it did not recover. Nor did it once clients dialled only every 20 s while the servers said that the trouble was theirs. Portals, relays and their proxy then used half of the cores |

**Cost.** With a round trip of 160 ms, a blocked `tcp` relay is left after 1.5 s if it is watched already, and the new one is in use at 2.3 s. Of that, 0.2 s is the wait before a gateway is dialled, and 0.75 s is spanning the portal's gap and hearing of it. For `udp` it is 3.5 s.
So 1.6 s for a flash crowd needs a quicker beat at the portal, and 4 s in a wave needs less than 2.5 s for `udp`. Neither was tried. A move takes about 15 small requests, where it took two or three large ones.
