# 3280: Late gateways were asked twice

**Problem.** In [the whole country](2962-all-of-surge.md) gateways were full for 12 s, a third of it in handshakes, and a person's dials doubled once they were late.

**Result.** A person who is cut off now excuses a gateway 2 s in all before asking another. With gateways short of processors that removes over half of their handshakes, and 2 to 4 s of the wait at p99.

## Counting first

We logged every attempt of 195 people's clients, on real processes with four gateways. The counts include Varnia's 24 auditors, who add about two requests a person.

| for each person; one run each | idle gateways | | gateways of 0.04 cores | | |
|---|---|---|---|---|---|
| | before | first form | before | first form | **now** |
| handshakes with gateways | 1.7 | 1.1; 2.1 | 3.6 | 1.6 | **1.0** |
| requests to them | 8.6 | 8.4; 11.4 | 16.7 | 10.9 | **9.7** |
| moves that were sent twice | 58% | under 3% | 99% | 4% | **under 3%** |
| further copies of questions | 0 | 0; 0.06 | 3.0 | 0 | **0** |
| a relay, p99 in s | 9.3 | 8.9; 10.8 | 12.6 | 10.4 | **11.3** |

The second figures for idle gateways are of a run that was disturbed, probably by other work on the host. The last column also has other changes of the same day, to the council and to dials.

So the extra handshakes came from hedged *requests*. A move was late after 0.9 s, and often takes the council longer, so most were sent twice even in calm. Each copy cost a second gateway a handshake, and every member a request.
[2872](2872-a-wave-at-the-doors.md) had made only the first *handshake* wait, and gained nothing.

## The options

| option | verdict |
|---|---|
| Wait 2 s longer for every request | Not built. A hostile guard could add 2 s to each of a move's four steps, for good, and never lose its place |
| Keep the second gateway as it was, and hold only the third | Not built. Nearly everyone would still shake hands twice, and send the move twice |
| Wait in proportion to how slow the handshake was | Not built. The first in a wave shake hands with an idle gateway, and it is the council that delays a move |
| **One allowance of 2 s, which lateness uses up** | Chosen. That is `DoorWait`, the longest that a busy door keeps anyone |

The allowance comes back only if a hedge wins, which changes the first choice, or proves late too. What the first has used up is given to the second, so silence holds one request for 2 s more at most. A gateway whose address does not answer gets none.
If all gateways stay late, two requests in three are still hedged once. That is the price of the bound.

## By the clock

368 people cut off, on eight quiet cores for each scenario; fee3cec7 and the first form in turn. The new side has [3281](3281-what-is-left-of-a-phones-cost.md)'s changes too.

| | a relay, p99 in s: before | after | a phone's ms: before | after |
|---|---|---|---|---|
| idle gateways | 9.6, 10.3, 9.1 | 8.5, 8.7, 8.6 | 45, 31, 33 | 26, 27, 27 |
| gateways of 0.05 cores | 13.7, 12.0, 12.2 | 9.8, 9.4, 9.5 | 50, 35, 35 | 26, 26, 22 |
| one of four paused, so that it accepts and never answers | 9.8, 9.4, 9.3 | 8.5, 9.0, 8.9 | 44, 30, 30 | 26, 27, 25 |
| lines of 250 to 1,200 ms that lose 3% | 26.9, 23.1, 28.4 | 27.7, 18.2, 18.3 | | |

We had expected the paused gateway to cost its people 2 s. It did not show, probably because they spend them within the 5 s that a fault is given.

## The first form was wrong

It excused every request within 5 s of a question, to cover the header that a question fetches. That took in lookups, whose several steps could each lose 2 s of P1's 30.
**One of its three runs on rough lines violated P1 once,** and none of the old code's. The record was not kept, so we do not know the cause, and old code has done the same ([411](bugs/411-the-wallet-keeps-the-directory.md)).
A request now says whether it is `Crowded`, and no step of a lookup does. The first form is the commit "Excuse a late gateway two seconds in all before asking another".

One more run of each on rough lines, on four cores, violated nothing. The median was 10.6 s before and **11.5 now,** and p99 28.7 and 24.2. A try of the first form before those was void: a compiler shared its cores, and it collapsed.

## What is left

- A first question that is unanswered for 2 s brings a lookup, which is hedged as ever. With starved gateways that is about 0.3 lookups a person.
- Pings turn to a second gateway when the whole line is silent. They are evidence for paying, and were left alone.
- It has not been run on many machines, nor against a gateway that times its answers to the allowance, but for `TestAGatewayThatAloneIsLateGainsTwoSecondsInAll`.
