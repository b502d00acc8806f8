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

RESULTS

## `shaky-lines`

On a slow line a lookup now asks both guards at once. Once the tunnel has failed it, it tries a guard directly before the second through that same connection.
Of about 2,100 lookups, 108 took over 20 s before and 92 after; 48 and 47 took over 30 s. The first run was void, so that shows no gain. Nearly all were excused by the person's own outage.

The second run still violated P1 twice, with lookups of 34 and 38 s. One was routine, and one came from a search. Both lay inside a spell with 2 s more of round trip and a fifth of packets lost, in which TCP's repeats double from about 3 s.
Keeping the shard in the wallet would save one of their exchanges. That was not built.

## `flash-crowd`

Two rules made it slower than 2c2c532b. A client opens a gateway only once its relay is overdue, which is 0.21 s of the 0.26 s that the median lost on a quiet host. And few of its people ever had the neighbours that made a wave, so the blocked already waited 5 s, which is its p99 of 7.2 s.
That is read from the transcripts, and was not tested by taking either rule out. The first keeps fronts from seeing everyone, and the second is bug 324.
