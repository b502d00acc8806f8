# 2530: The stall, from a block to the next byte

**Problem.** Someone online felt 4.6 s on the fake clock, and 5 to 7 s on real processes, with a p99 of 12. The floor is four round trips: 0.7 s at 150 ms.

**Where it went.** An answer is late (0.74 s); a redial is overdue (0.16); a timer (2.84); then four round trips to the lifeline, and the portal's legs (0.84).

## Each change

On the fake clock, with 150 ms to people and 40 ms between servers. A case has about 20 people, so its p99 is the slowest.

| change | what it gained |
|---|---|
| **Dial the lifeline when a gateway is opened** | 4.58 → 1.74 s. A trial that waited for the gateway's answer gave 1.89. At 400 ms and 3% lost, p50 6.9 → 3.8 and p99 9.6 → 5.0 |
| **A download's acknowledgements ask for an answer** | 0.7 s, in the trial of it alone. With the first, p50 5.3 → 1.7 and p99 5.7 → 2.9 |
| **Bytes sent after an answer fell due do not put it off** | A call's gap, beside pages: 5.4 → 3.1 s. Each datagram had bought more time, at 4 KiB a second |
| **Unacknowledged bytes are allowed the rate that the last had** | That gap → under 2.5 s. A request of several kilobytes: 3.0 → under 2 s |
| **Late is twice the quickest acknowledgement and 400 ms, if that is sooner than by the dial** | Nothing on a calm line. A dial that took 5 s used to hide the next block for as long |
| **Beside a relay behind NAT, wait one round trip and not four** | Not timed alone. Its own dial goes to a gateway anyway |
| **No slack is added to the early dial** | Not timed alone. One step that was 300 ms late had earned 3.1 s |

The third and fourth were found by the test of a call, and by no profile: Varnia's requests are small. **The wrong guess** was that the tail lay in the lifeline's disk or its handshakes.

## What it costs

Dials for each person and hour, from 20 people for two minutes, so a figure under 20 is a handful of events. Nobody paid.

| | relay | gateway | lifeline: dials; calls |
|---|---|---|---|
| light use, 400 ms, 3% lost | 15 → 12 | 0 → 0 | 0 → 0 |
| a download on that line | 3 → 26, 39 | 0 → 1.5, 0 | 0 → 1.5, 0; no call |
| the whole line drops every 30 s | 677 → 597 | 104 → 96 | 24 → 87; 14 → 6 |
| only the relay's path does | 533 → 648 | 114 → 89 | 48 → 141; 33 → 92 |

At first every delayed acknowledgement asked, and light use then redialled 63 times an hour. Now one asks only if nothing has been sent since the last.

**A launch waits five round trips more, up to 1 s.** Most launches that meet a dead relay have a successor one question away. With no wait each of them called a lifeline, which would have made [that signal](917-what-the-border-sees-of-a-client.md) as good as a gateway's. Four round trips lost the race at 100 ms. On a slower line, or with a slow council, the lifeline is still dialled.

## What was not done

| option | why not |
|---|---|
| Connect to the front as soon as an answer is late | It saves a round trip, and shows the border a front beside a sound relay at each lost packet |
| Resume the session in the call | It saves one of four round trips. Go's TLS has no early data, so it needs a second handshake protocol, and a late copy could take a session from a good connection |
| Be late after one round trip and a half | A trial redialled six times as often at 3% loss |

## What stands in the way

**Processors.** 143 people who are cut off on three cores, of a host that was four times oversubscribed, in turn with d667d37d. The new side has the redesign's other changes too.

| p99 by any path, s | | | |
|---|---|---|---|
| before | 5.9 | 6.0 | 7.9 |
| after | 4.4 | 2.5 | 3.6 |

In a trace of such a run everyone had dialled the lifeline by 1.0 s, and its three round trips then took 2.1 s. A rehearsal of 2,083 people in slow motion, which has processors to spare, gave 1.9 s.

**Slow lines.** The stall is seven round trips and 0.8 s, so 9.2 s at 1.2 s before any loss. In a small `rough-wave` p50 was 4.9 s and p99 14 s, and the slowest had round trips of 0.9 to 1.4 s. Its target of 10 s needs both of the first two options.
