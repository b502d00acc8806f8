# 2841: What a round costs

**Problem.** Eight in a hundred of those who are cut off get a relay that is blocked already, so the 99th percentile is the slow end of two rounds. In a twentieth of the country those people had a relay after 14.8 s, and 16.2 s at p90.
In the whole, gateways were slow for 6 s. Then 5% of the blocked had a fact by 5 s, and still decided only after 14 to 28 s.

**Roofline.** A round is 5 s, and five round trips: the first dial's answer, the last dial's, the move, and two to connect. With the first byte that is 5.9 s at 150 ms, and two rounds are 11.4 s. Noticing adds 0.55 s, since a portal may hold its acknowledgement.

## The timeline

These are seconds, from a whole network on the fake clock, with 170 ms to everything. The ledger is idle there.

| step | round trips | `tcp` | `udp`, before | now |
|---|---|---|---|---|
| an answer is late | 2, and 0.4 s | 0.75 to 0.9 | the same | |
| a dial fails, and the line is first tested | 1 | 0.18 | 0.18 | |
| the time to pass | | 5 | 5 | |
| the last trial fails | 1 | 0.18 | 0.74 | 0.28 |
| the move | 1 | 0.23 | 0.23 | |
| **a second round:** the first dial's answer | 1 | 0.42, now 0.17 | 0.42 | 0.17 |
| the time to pass | | 5 | 5 | |
| the last trial fails | 1, and 0.25 s | 0.45 | 1.24 | 0.55 |
| the move | 1 | 0.27 | 0.27 | |
| the connection | 2; 1 over `udp`; 5 over `tls` | 0.36 | 0.19 | |
| the first answer | 1 | 0.19 | 0.19 | |

The fact was in hand 0.5 s before the 5 s ended, and the gateway was open. Someone whose dead relay's successor is blocked begins at the second round.
The 2.5 s that `udp` keeps for a busy relay lie inside the 5 s, and cost nothing. Its real cost was the last trial's wait.

## Each change

The client's simulation has 160 ms, 60 worlds, and a new relay of unknown distance. *Busy* is a gateway that keeps standing still for up to 1 s, from 1 to 3 s and from 6 to 10 s. Figures are the second round over `tcp`, to its decision: p50; p99. Each row includes those above it.

| | calm | busy | why |
|---|---|---|---|
| before | 5.85 | 8.85; 11.85 | |
| trials of the last relay do not thin out this one's | 5.85 | 6.20; 7.25 | They were 2.5 s apart, and four were needed |
| a relay that was just given is asked about at once | 5.85 | 5.85; 6.40 | The question had waited for ten prompt pings, though the council had just answered |
| its 5 s begin a round trip after the first dial | 5.60 | 5.60; 6.15 | With timers 0.3 s late, p99 fell from 8.5 s to 5.6 too: slack had put off their start |
| a trial from before the portal's run shows that the fault is no blip | 5.60 | 5.60; 6.15 | No gain here. It saves a trial in a first round whose first answer was slow |
| any dial counts towards the margin for a lossy line | 5.60 | 5.60; 6.00 | Both rounds together: p99 19.4 s to 18.25 |

**`udp`.** A relay's first datagram does not wait for its portal, as the rule had assumed. The trial that the portal vouches for keeps the long wait, which rules out a busy relay. The last only tests the path. That gains 0.45 s in a first round, and 0.7 s in a second.

**A gateway that fails.** A ping that was shed or lost counted as an outage from the last control on, so the 5 s began again. The next went to a lifeline that was slower still. Now any answer from beyond the border ends a lapse: the council's, a lifeline's or a ping's. A front's does not, since it may be inside.
A question is asked again once the gateway has recovered, if a slow answer had left the clock wide. These are first rounds to the decision, over `tcp`, with trouble for the first 6 s. They include the changes above.

| the gateway | without these two | with them |
|---|---|---|
| stands still for up to 1.5 s | 7.55; 8.95 | 6.90; 8.50 |
| for up to 4 s | 8.45; 10.60 | 8.10; 9.25 |
| also ignores a third of pings | 10.75; 15.00 | 9.30; 12.65 |

They cost 0.5 to 0.8 more requests for each person, in those rows alone. A ping that a gateway refuses also goes on to the next one now, where it used to sleep for 8 s.

**Rough lines** have 250 to 1,200 ms and 3% lost, in 200 worlds. Figures are to a new relay.

| | before | now |
|---|---|---|
| `tcp` | 11.85; 23.6 | 11.85; 21.3 |
| `udp` | 12.2; 21.6 | 12.2; 22.3 |
| behind NAT | 16.0; 38.2 | 14.5; 29.2 |

"Before" already has the shorter wait over UDP. Behind NAT the line is now tested while the dial calls through a gateway, which gave the median's gain. The tail's came from asking as soon as the line has answered, and not after six prompt pings.
A relay that seemed frozen, and has then answered no dial for 5 s, is judged by trials. With 10% lost, 88 of 100 such people had stayed for over a minute, and now none does.

**Third rounds.** A quicker round can end before any [tried home](2680-second-rounds.md#tried-homes) has stood its 6 s. Those that have stood 5 s are then used. With a quarter blocked and rounds of 5.6 s, those who need a third voucher fall from 0.33% to 0.13%, and the relays shown from 507 to 493, in 30 seeds. The censor's model was not run for that.

## On real processes

Sixty relays, of which 45% are blocked, on four cores of a busy machine. Gateways are starved for the first 6 s, and the lifeline for 11. The builds took turns, and both have the shorter wait over UDP. Nobody paid by mistake. Figures are p50; p99.

| seed | people | the first decision, before | now | a relay, before | now |
|---|---|---|---|---|---|
| 2841 | 183 | 8.7; 13.8 | 7.8; 13.4 | 10.8; 20.2 | 10.1; 16.0 |
| 2842 | 166 | 7.9; 14.3 | 8.1; 9.0 | 15.2; 18.6 | 14.1; 15.6 |
| 2843 | 201 | 8.4; 9.3 | 8.4; **14.0** | 15.3; 19.3 | 14.7; 19.1 |

In a trace, those who still took 13 s had been shed by their gateway after 4.6 s, with no answer from beyond the border. That is a lapse by any rule. It now ends with the council's next answer, and not with the next control, which came 1.3 to 1.9 s later. That change is not in these runs.

A tenth of `rough-wave` ran once with each, with 92 people cut off. Its p50 went from 11.3 s to 10.6, its p90 from 17.0 to 14.7, and its last from 46.2 to 41.7. That person was not traced.

## What is given up

The first of these, and a like trade for an outage just after a move, [cost vouchers and were taken back](bugs/3200-trying-to-make-people-pay.md). So a second round takes 0.25 s longer than the tables above say.

- A new relay's distance is unknown, and is taken to be 250 ms more than a gateway's. The last trial still waits that long, but the start no longer does. So a fault gets up to 0.25 s less than its 5 s, if it begins while a distant relay's first answer is on its way. From the first dial it always gets them all.
- Between trials, a control that fails is no longer added to the 5 s, if the line answers within 4 s. One that was only late already was not.

## What lost

- **Counting from the first unanswered frame** gains 0.55 s. It is "Count a fault's 5 s from the first unanswered frame", and was reverted. Nothing shows that the line works until a gateway is opened, 0.9 s in. So a shorter outage of the line, followed by 5 s of one path, cost a voucher in 4 of 500 worlds of `nor for one that follows other faults`.
- **Opening the gateway with the first dial** would gain 0.17 s, and show gateways every client whose answer is late. It was not built.
- **Fewer second rounds.** Only a mover can tell that a relay is blocked, and a crowd fills a home in about half a second, before anyone has told. [Scouts](2680-second-rounds.md#scouts-the-design-that-lost) would hold it back. But 3% of all are people whose successor is blocked, which alone keeps p99 at two rounds.

## What stands in the way

- **Homes that are opened in the wave.** In the twentieth, a move into a home that was ready took 0.65 s, and one into a new home 0.9 to 1.2 s, while its relay registered. Relays could be seated ahead, and opened only when a new one would have been. That needs a new state in the ledger, and the model.
- **A late ping wastes its trial.** Nothing tells a busy gateway from a line that was down for as long.
- **The package is no shorter,** at over 2,100 lines. A relay that answers a little still needs a rule of its own.

## The shorter wait over UDP is withdrawn

It gave the last trial one round trip and 100 ms, where it had two and 400 ms. A distant relay's people then paid for a fault of 4.5 s. And in [all of `surge`](2962-all-of-surge.md), 281 people on starved hosts paid to leave sound `udp` relays, where the run before it had none.
Those runs differ in much else, so that is a suspicion and no proof. But the margin was what kept a late answer from counting as a lost one, and a wait is the lesser harm. The figures above for `udp` are 0.45 s too low for a first round, and 0.7 s for a second.
