# 967: A waiting client's work, and its round trips

**Problem.** On half its cores `wave` collapsed and nobody moved. On all of them its p99 was 8.9 s, against 4 s. Every step of every client was traced, in scaled-down runs on four cores.

## What fed the overload

| cause | change | gain by itself |
|---|---|---|
| One late control spoiled the evidence, and bought a dozen new dials at once | Each remembered break doubles a rest. Dials wait until the line is half proved, and slow down after 18 | Simulated, in a minute: 328 dials and 149 requests fell to 15 and 37 |
| A step that came 3 s late was taken for a pause, which cancelled every handshake | Lateness that repeats is a lack of processors. It adds 16 times itself to each retry, up to 20 s | Simulated: 15 dials a minute fell to 6 or 8 |
| One member's hint was answered by asking all | It is obeyed. Gateways' hints are believed up to 32 s once they repeat | Not measured |
| Whoever asked after a dead relay had its successor watched | A question names the relay that fails | Not measured |
| A registration was decrypted at each answer | The last is kept | That was 8 to 10% of clients' processor time |
| A late connection brought four dials at once | While it is open, the gaps double | 7.2 dials for a dead `tcp` relay fell to 4 |

**It is not enough.** A quarter of `wave` on five cores now recovers, with the portal's own pacing: all return, with a p99 of 37 s, against 54%. On four cores, before that pacing, 34% returned within 50 s.
The whole at 2015cd7f, on 16 threads beside `flash-crowd` on the other 16, was void: 170 moved and none by mistake, 28% of those online returned, and P1 and `recovery` were violated. So was P5, once, and that history was not kept.
Single goroutines of the clients' process stood still for up to 12 s in the small runs.

## Round trips

Simulated medians, in seconds from a launch to the first byte, for the first to ask in a wave (`BenchmarkLeavingABlock`). The slow line loses 3%.

| after | 150 ms, `tcp` | `udp` | 900 ms, `tcp` | `udp` |
|---|---|---|---|---|
| nothing | 2.85 | 3.7 | 11.8 | 13.55 |
| one round of dials if the outage is longer than the gap; controls that outlast the first answer | 2.35 | 3.7 | 11.6 | 12.7 |
| a routine dial does not put that round off | 2.35 | 3.7 | 10.65 | 12.7 |
| on a slow line it does not wait for the first fact | 2.35 | 3.7 | 9.75 | 11.8 |

The simulation had hidden the largest wait. A portal's run could begin with a handshake from before the watch, so facts had a gap of 2.3 s, which every client then outwaited. Facts now leave it out.
With 300 people online, the median from noticing a block to using a new relay fell from 4.2 to 2.7 s on `tcp`, and from 5.1 to 3.4 s on `udp` (one run each). Noticing and the first byte add 1 s.
The lifeline now waits a second more if a relay is about to work, and 18 people took it where 73 had.

**Failed.** Halving `udp`'s 2.5 s in a wave gave 2.75 s for 3.7 s, but paid to leave busy relays in three transcripts. It was not committed. Only the time for which an open connection was already silent is taken off.

**The targets are missed.** `flash-crowd`'s 1.6 s leaves no time for any attempt of the client's own to fail. `rough-crowd` still takes about nine round trips in a row. A dead relay takes 3.1 to 4.1 s after it is noticed, mostly in the portal and the ledger.
The one full run of each shared a machine with the collapsed `wave` or with the other, so it bounds little. `flash-crowd` had a p50 of 1.43 s and a p99 of 50.5 s. `rough-crowd` had p99s of 17.9 and 50.1 s. Neither had a mistaken move, and they violated `recovery` 148 times and once.

## `flash-crowd` on a machine of its own

A shortened copy ran three times on each of 2c2c532b and 72962bf0, in turn, on 32 cores. It keeps the population, all five events and both crowds' rates, but lasts 125 s.
Relays die at 20 s and are blocked at 25 s. Then 4,000 ask in 72 s, nodes restart at 45 s, and 6,667 ask in 20 s from 102 s.

    sed -e 's/"13m"/"125s"/; s/^at = "55s"/at = "20s"/; s/^at = "60s"/at = "25s"/; s/33_333/4_000/; s/"10m"/"72s"/' \
        -e 's/"4m"/"45s"/; s/"690s"/"102s"/; s/20_000/6_667/; s/^lasts = "60s"/lasts = "20s"/' scenarios/flash-crowd.toml > short.toml
    go run ./cmd/varnia run short.toml --warmup 40s --out out

All six runs were valid. Everyone connected, no promise was violated, and nobody moved by mistake. They are listed in order.

| commit | first crowd: p50 | p99 | by any path | stranded | second crowd: p99 | relays known | servers' time an ask | cores waited for the host |
|---|---|---|---|---|---|---|---|---|
| 2c2c532b | 1.08 s | 41.5 s | | 47.0% | 4.78 s | 14.4% | 0.140 s | 227 s |
| 72962bf0 | 1.34 s | 7.21 s | 4.09 s | 46.8% | 4.05 s | 14.5% | 0.140 s | 2 s |
| 2c2c532b | 1.08 s | 4.93 s | | 46.7% | 4.55 s | 14.5% | 0.107 s | 275 s |
| 72962bf0 | 1.86 s | 12.7 s | 6.33 s | 47.9% | 4.17 s | 14.5% | 0.144 s | 861 s |
| 2c2c532b | 1.09 s | 5.03 s | | 46.7% | 4.76 s | 14.5% | 0.112 s | 820 s |
| 72962bf0 | 1.59 s | 7.90 s | 5.23 s | 47.0% | 4.18 s | 14.6% | 0.141 s | 870 s |

**The collapse did not recur, but the first crowd is slower than it was.** Its p50 is worse in every run, and the median of its p99s rose from 5.0 to 7.9 s. The host's other tenants do not explain that, since the quietest run shows it too. The cause was not traced, nor was that of the old code's 41.5 s.
The second crowd's p99 is 0.6 s better. Its p50 was 0.55 to 0.57 s throughout, with 11% stranded.

The copy keeps only the start of the ten minutes, just after the block, so its figures cannot be compared with a full run's. It would miss trouble that builds up over minutes. Nobody waited over 30 s on the new code, but the whole scenario has not run alone on it.

## `shaky-lines`

Before the change two lookups took over 30 s. One spent 7 s connecting, 7 s on its shard and 21 s on one request to the replicas. The other's question about the time was cut off at 5 s, which sent it the long way round.
The shard is now fetched while the time is asked. The next three runs had none, one and one, so P1 is still violated on such lines.

The first of them had two mistaken moves. Both clients had reached their `udp` relays at every dial, and each dial broke a second later, because relays had stopped taking braids (mended in 03686d17). With plain dials after a broken braid, the second had none. That was reverted, since a plain connection makes a client forget that its line freezes. The third, at 60df70a0, had none either.

## First cases on real processes

Each ran once, at e70a0557.

| bug | fault | result |
|---|---|---|
| 301 | 12 lines are out for 21 and 38 s, and then for 3, 7, 21 and 39 s, each 9 s apart | Nobody paid. All were back in 3 s |
| 303 | A relay dies while its portal lacks two members of four, for 28 s and for 50 s | None of 6 paid. All were back 11 and 25 s after the cut healed |
| 353 | A relay stops while both portals' disks are full, for 50 s | None of 6 paid. But the one that was watched was on a relay in 0.6 s, so the case may not have arisen |
| 361 | Connections freeze after 16 kB, for 3 light users | All had pages of 100 kB within 5 s, and nobody paid |
