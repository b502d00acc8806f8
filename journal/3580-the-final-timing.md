# 3580: the waits and carriers of revision 4, against bb53a529

**Question.** What does revision 4 give on real processes, and has anything slowed? No change was measured by itself.

**Answer.** `wave` is much quicker than at bb53a529, and just misses its targets. `flash-crowd` is a second quicker at p99. The carriers are as fast as they were. Four results are bad:

- **One run of `wave` collapsed on a busy host,** was void, and violated `recovery` 18 times. It was not run again.
- **One run of `rough-wave` violated `recovery` once.**
- **`blind-wave`'s p99 is 16 to 23 s,** against 14.5 to 14.7 in [3180](3180-three-waves-timed-again.md).
- **`udp` carried about 7% less for each core,** though the ranges overlap.

The machine and commands were those of [2750](2750-the-wait-after-the-redesign.md#method), with a new seed for each run or pair. These are all the runs. Waits are p50; p99, in seconds.
*Held up* is how long the virtual cores waited for the host's, in all. Nobody moved by mistake in any run, no download broke, and no sound relay was retired.

## `wave`, in turn

Everyone connected. Both commits made the same number of moves in each pair, and the censor knew the same share, so the rise that 2750 and 3180 saw did not recur.

| seed | commit | online | a relay | any path | the crowd: a relay | any path | relays known | processor s | held up, s |
|---|---|---|---|---|---|---|---|---|---|
| 35821 | bb53a529 | 2,303 | 12.0; 16.1 | 7.2; 12.1 | 1.43; 11.0 | 1.43; 6.5 | 14.12% | 2,894 | **152** |
| | d18abeba | | 7.8; 8.29 | 2.1; 3.12 | 1.28; 6.87 | 1.28; 2.3 | 14.12% | 2,084 | 3 |
| 35822 | bb53a529 | 2,478 | 10.9; 13.6 | 6.0; 10.5 | 1.32; 10.2 | 1.32; 5.5 | 14.12% | 2,737 | 18 |
| | d18abeba | | 7.9; 8.51 | 2.2; 3.29 | 1.28; 7.11 | 1.28; 2.6 | 14.12% | 2,118 | 5 |
| 35823 | bb53a529 | 2,263 | 11.1; 12.7 | 6.2; 9.1 | 1.32; 10.3 | 1.32; 6.2 | 14.37% | 2,649 | 7 |
| | d18abeba, **void** | | 21.6; 62.5 | 3.9; 11.8 | 8.71; 51.0 | 5.16; 18.1 | 14.37% | 2,167 | **1,586** |

In the void run 1% of asks began 1.1 s late or more. Its host is the likely cause, as in [1130](1130-the-bound-on-slack.md), but the history was not kept. bb53a529 met no such host here.

In the valid runs those whose relay died had a portal's fact at 1.6 to 1.7 s, and a relay at 8.0 to 8.1. That wait for a successor is what stands between 8.3 s and the target.

## `flash-crowd`, in turn

This copy keeps the population, the five events and both crowds' rates, but lasts 70 s. It is shorter than that of [967](967-a-waiting-clients-work.md#flash-crowd-on-a-machine-of-its-own), so more of its people are stranded, and it would miss trouble that builds up over minutes.

    sed -e 's/"13m"/"70s"/; s/^at = "55s"/at = "10s"/; s/^at = "60s"/at = "15s"/; s/33_333/2_500/; s/"10m"/"45s"/' \
        -e 's/"4m"/"25s"/; s/"690s"/"60s"/; s/20_000/3_000/; s/^lasts = "60s"/lasts = "9s"/' scenarios/flash-crowd.toml > short.toml
    bin/varnia run short.toml --warmup 40s --hopscotch "$PWD/bin/hopscotchd" --out out

All six runs were valid and clean, and everyone connected. In one pair the censor knew one relay more, of 1,600.

| seed | commit | first crowd | p99 by any path | stranded | second crowd | relays known | servers' s an ask | held up, s |
|---|---|---|---|---|---|---|---|---|
| 35831 | bb53a529 | 1.60; 7.97 | 4.18 | 52.4% | 0.58; 7.32 | 14.31% | 0.219 | 6 |
| | d18abeba | 1.47; 7.01 | 1.98 | 51.9% | 0.55; 6.16 | 14.31% | 0.151 | 2 |
| 35832 | bb53a529 | 1.41; 7.97 | 4.17 | 47.9% | 0.58; 7.29 | 14.00% | 0.215 | 17 |
| | d18abeba | 1.28; 7.00 | 1.99 | 47.6% | 0.55; 6.20 | **14.06%** | 0.154 | 15 |
| 35833 | bb53a529 | 1.61; 8.08 | 4.20 | 52.2% | 0.58; 7.31 | 14.62% | 0.213 | 3 |
| | d18abeba | 1.48; 7.03 | 2.00 | 51.9% | 0.55; 6.25 | 14.62% | 0.157 | 49 |

## `blind-wave`, at 1356f548

Each run was valid and clean, and everyone connected. No older version ran in turn. bb53a529's p99s were 19.1, 26.6 and 69.4 in 3180.

| seed | online | a relay | within 15 s | p99 by any path | the crowd: a relay | moved again | their wait | relays known | held up, s |
|---|---|---|---|---|---|---|---|---|---|
| 35811 | 1,881 | 8.3; 21.7 | 94.7% | 2.9 | 2.9; 9.4 | 29% | 14.5; 21.9 | 7.38% | 20 |
| 35812 | 1,912 | 8.2; 22.5 | 97.8% | 2.7 | 2.9; 10.1 | 30% | 14.5; 22.9 | 7.38% | 12 |
| 35813 | 1,993 | 8.5; 15.8 | 94.9% | 3.0 | 3.0; 10.1 | 21% | 14.7; 23.1 | 7.12% | 12 |

Two rounds take 14.5 s, against 13.9 in 3180, whose commits had a shorter wait over UDP that was then withdrawn. A p99 of 22 s fits three rounds, and more people moved again in those two runs.
Whether the seeds or the code sent them to blocked relays more often is not known.

## `rough-wave`, at aa33e58b

Each run was valid. P1 held in all three, so the violation that [3280](3280-late-gateways-were-asked-twice.md#the-first-form-was-wrong) saw did not recur. The censor knew 8.00% in each.

| seed | online | a relay | p99 by any path | the crowd: a relay | p99 by any path | held up, s | violated |
|---|---|---|---|---|---|---|---|
| 35801 | 850 | 10.4; 27.5 | 11.5 | 8.9; 28.3 | 11.7 | 38 | **`recovery`** |
| 35802 | 751 | 10.7; 28.9 | 11.9 | 9.0; 26.1 | 11.4 | 3 | |
| 35803 | 845 | 10.8; 38.2 | 11.7 | 9.7; 33.3 | 11.3 | 17 | |

One person of the crowd opened the app 2 s after the block. They had a portal's fact at 11.9 s and the lifeline at 20, but decided to move only at 82.4, and their 90 s ran out while connecting. Their nine lookups until then succeeded.
That resembles bug 410. So the fix of [3221](bugs/3221-an-answer-just-before-a-block.md) has not ended it.

## Carriers, in turn

bb53a529 and 295e9dc5 ran three times each, with six benchmarks at once, each on cores of its own. These are medians of six transfers or calls, of nine readings of processor time, and of three runs of seven pages: before, then after.

| | `tcp` | `tls` | `udp` | Hysteria |
|---|---|---|---|---|
| 50 Mbit/s, down | 43.0, 43.1 | 43.2, 43.3 | 40.9, 41.3 | 43.6 |
| up | 42.8, 43.0 | 43.3, 43.0 | 41.5, 41.5 | 43.3 |
| with 5% loss, down | 33, 33 | 33, 33 | 37, 37 | 40 |
| up | 34, 33 | 32, 33 | 35, 36 | 42 |
| 200 Mbit/s, down | 133, 135 | 133, 133 | 159, 162 | 168 |
| first byte, ms | 545, 546 | 857, **1,001** | 395, 395 | 584 |
| a page in a used tunnel, s | 1.70, 1.70 | 1.70, 1.70 | 1.71, 1.72 | 1.69 |
| a call beside six downloads, ms | 244, 244 | 244, 244 | 254, 256 | 272 |
| Gbit/s for a portal's core | 2.27, 2.30 | 2.17, 2.15 | 1.49, **1.39** | 0.95, 0.91 |
| for a relay's | 3.15, 3.20 | 2.90, 2.98 | 0.61, **0.56** | |

- With 5% loss, five transfers of 36 got under 17 Mbit/s on each commit.
- `tls`'s first byte took 856 ms in one run, and a round trip more in two. bb53a529's three had none of the longer kind, which [its disguise](1031-first-bursts.md) also allows. Three runs cannot tell a change from chance.
- A `udp` relay's readings were 0.57 to 0.67 before, and 0.54 to 0.67 after. Hysteria, which did not change, fell by 4% too.

## Not measured

- **433cfe5 gives no figure for `flash-crowd`.** Its one run, of a copy that lasted 80 s, went to the end, and then its own Varnia refused the record: "the run's roster is malformed".
- Requests to gateways, and `wave` with the lifeline blocked.

## Figures that left the manual

They describe older code. [1134](1134-old-against-new.md) has `rough-crowd`, `dark-wave`, `starved-wave`, `shaky-lines`, `frozen-lines` and `lost-carrier-small` against 2c2c532b.
3180 has the last three waves, [1044](1044-the-tunnel-on-quiet-cores.md) the carriers, and [1170](1170-following-the-guides.md) the proxy at 2c2c532b.
