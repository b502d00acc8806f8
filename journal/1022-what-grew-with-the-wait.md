# 1022: What grew with the wait

**Problem.** On 16 threads, `wave` left 71% of those online without a relay. Every action of every client was traced in copies of an eighth and a fifth, on three cores.

They collapsed before any fault, from people connecting. One who is answered makes one dial. One who is not makes up to five in 3 s, opens every gateway, and takes the lifeline. The clients' process then stood still for up to 28 s.

| work that grew | change | gain by itself |
|---|---|---|
| Six dials at the first fact, and a question four times a second | Neither can end the [5 s](1020-every-block-is-outwaited.md) sooner, so both wait for its end | Simulated: 10 dials for a block, not 15 |
| A routine lookup through the tunnel was late by the bare line's round trip, and went to every gateway | It gets a second more for each trip | With the next row: gateways used 0.36 of a core in the warm-up, not 0.6 |
| A starved client slowed its dials, but not its hedges and copies | Its slack is part of the line's reading | Not measured apart |
| One late timer, even long before, added up to 20 s to the next search. All of the 80 longest waits of one run had 12 s or more | Slack runs out between searches | Simulated: that wait is gone |

The small copy could not rank designs. Its p99 ran from 30 s to never, with the other load on its host.

These are for people online, on a machine of 32 threads, one run each. On all 32 the scenario was cut to its first 45 s. Nobody moved by mistake, and every run on 16 was void.

| | 32 threads: p50, p99 | 16: came back | p50, p99 | violations on 16 |
|---|---|---|---|---|
| 2c2c532b | 9.0 s, 11.0 s | | | |
| the first three rows (6fdfe407, before a rebase) | 7.7 s, 17.0 s | 100% | 18.2 s, 38.7 s | none |
| slack grows half as fast, and always drains within 10 s (1634b96d) | 9.0 s, 11.6 s | 99.9% | 27.4 s, 103 s | 115 of P1, one of P5, 1,425 of `recovery` |
| **slack drains only between searches** (74f64763) | 7.2 s, 21.4 s | 100% | 17.2 s, 38.2 s | none |

Four more runs of the first two rows met a busy host. Three did not finish, and the second row's had a p99 of 29.3 s.

So slack both ends the collapse and, it seems, makes the tail when the clients' processes stall for a second. We kept the row that breaks no promise. Something between the two was not tried.
The first 55 s of `rough-crowd` had a p50 of 3.6 s and a p99 of 18.7 s. Four of its 3,000 never connected, and `recovery` was violated once. That was not traced.

## `shaky-lines`

On a slow line a lookup now asks both guards at once. Once the tunnel has failed it, it tries a guard directly before the second through that same connection.
Of about 2,100 lookups, 108 took over 20 s before and 92 after; 48 and 47 took over 30 s. The first run was void, so that shows no gain. Nearly all were excused by the person's own outage.

The second run still violated P1 twice, with lookups of 34 and 38 s. One was routine, and one came from a search. Both lay inside a spell with 2 s more of round trip and a fifth of packets lost, in which TCP's repeats double from about 3 s.
Keeping the shard in the wallet would save one of their exchanges. That was not built.

## `flash-crowd`

Two rules made it slower than 2c2c532b. A client opens a gateway only once its relay is overdue, which is 0.21 s of the 0.26 s that the median lost on a quiet host. And few of its people ever had the neighbours that made a wave, so the blocked already waited 5 s, which is its p99 of 7.2 s.
That is read from the transcripts, and was not tested by taking either rule out. The first keeps fronts from seeing everyone, and the second is bug 324.
