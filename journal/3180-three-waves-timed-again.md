# 3180: three waves, timed again

**Question.** Where do the waits stand after the changes since [2750](2750-the-wait-after-the-redesign.md)? And what does `rough-wave` give at full size? No change was measured by itself here.

**Answer.** The p99 by a relay is a little shorter in `wave` and `blind-wave`, and steadier. Most targets are still missed, and **each run of `rough-wave` broke a promise once.**

| misses first; seconds | bb53a529 | in 2750 | now | target |
|---|---|---|---|---|
| `rough-wave`: violations in each run | not run | not run | **1, 1, 1** | none |
| `rough-wave`, online: p99 by a relay | not run | not run | **30.0 to 39.1** | 25 |
| the same by any path | not run | not run | **12.6 to 13.0** | 10 |
| the same: p50 by a relay | not run | not run | 10.8, 11.2, **12.5** | 12 |
| `wave`, online: p99 by a relay | lost | 9.1 to 9.6 | **8.8 to 8.9** | 8 |
| the same by any path | lost | 3.6 to 3.9 | **3.7 to 3.8** | 3 |
| `blind-wave`, online: p99 | 19.1 to 69.4 | 14.5 to 24.7 | **14.5 to 14.7** | 12 |
| its late crowd: p50 | 7.2 to 7.3 | 2.9 to 3.1 | **2.8** | 2.5 |
| its late crowd: p99 | 22.4 to 65.8 | 10.0 to 10.3 | **9.1 to 9.2** | 8 |
| a client's processor time for each person cut off in those two, ms | not reported | 38 to 47 | **36 to 40** | 15 for a move |
| relays known in `wave`, of 800, against bb53a529 | | 1 or 2 more | **1 more, 2 more,** 1 fewer | no rise |
| the same in `blind-wave` | | the same | the same | no rise |
| `wave`, its crowd: p99 | lost | 6.8 to 7.0 | 6.4 to 6.6 | 7 |
| mistaken moves | none in `blind-wave` | none | none | none |

## Method, and what went wrong

The machine and the commands were those of 2750, with new seeds. Waits are p50; p99, in seconds. *Held up* is how long the virtual cores waited for the host's, in all. No run was void.

- **These commits have a shorter wait over UDP, which was then withdrawn** in "Give the last trial over UDP its whole wait again". It had saved [0.45 to 0.7 s](2841-what-a-round-costs.md) a round there. A dead relay behind NAT also got its 20 s back. Nothing was timed again, so expect some waits to be longer.
- **bb53a529's waits in `wave` were lost.** The script that printed them read `within_15s`, which that version's report lacks. It had been tried only on newer reports.
- **bb53a529 did not run `rough-wave`,** for lack of time. One earlier run, on another seed, gave 22; 46, and a p99 of 22 by any path. Three people broke `recovery` in it.
- **Requests to gateways are still not measured.** Only `--profile` counts them, and it needs other programs than those that were timed. Three small runs with it (420 to 450 online, a fifth of 70 relays blocked) gave 6.0 for each person once, and under 0.02 twice.
  The table subtracts the calm's rate, which was 46 a second where it was printed, and that swamps a wave of 100 people. So the 6.0 is no result.
- `wave` with the lifeline blocked was not run.

## `wave`

c36f5533 broke no promise and no download, and served everyone. The crowd is 3,000 people, of whom 38% were stranded.

| seed | online | a relay | any path | the crowd: a relay | any path | moves | relays known: bb53a529; now | processor s: bb53a529; now | held up, s: bb53a529; now |
|---|---|---|---|---|---|---|---|---|---|
| 31801 | 2,372 | 8.12; 8.88 | 2.08; 3.75 | 1.28; 6.62 | 1.28; 2.86 | 1,989 | 14.37%; 14.50% | 2,827; 2,220 | 18; 7 |
| 31802 | 2,323 | 8.04; 8.80 | 1.99; 3.69 | 1.28; 6.36 | 1.28; 2.71 | 1,949 | 14.12%; 14.37% | 2,742; 2,144 | 20; 3 |
| 31803 | 2,489 | 8.07; 8.86 | 1.99; 3.83 | 1.28; 6.59 | 1.28; 2.88 | 2,058 | 15.00%; 14.88% | 2,800; 2,154 | 11; 3 |

With 2750's runs, the censor knew more in five pairs of six, by one relay on average. Why has not been traced.

## `blind-wave`

Neither commit broke a promise or a download, and both served everyone. bb53a529 retired one sound relay at seed 31813.

| seed | commit | online | over 30 s | a relay | any path | the crowd: a relay | any path | relays known | moves | processor s | held up, s |
|---|---|---|---|---|---|---|---|---|---|---|---|
| 31811 | bb53a529 | 2,082 | 0 | 10.7; 26.6 | 6.7; 11.6 | 7.2; 22.4 | 3.7; 3.9 | 7.25% | 3,779 | 2,230 | 5 |
| | fd1e9bc6 | 2,082 | 0 | 8.2; 14.7 | 2.2; 2.7 | 2.8; 9.2 | 1.6; 2.0 | 7.25% | **4,100** | 1,733 | 4 |
| 31812 | bb53a529 | 1,995 | 0 | 10.8; 19.1 | 6.8; 11.2 | 7.3; 65.8 | 3.7; 3.9 | 7.38% | 4,177 | 2,384 | 4 |
| | fd1e9bc6 | 1,995 | 0 | 8.2; 14.6 | 2.1; 2.6 | 2.8; 9.1 | 1.6; 2.0 | 7.38% | 3,943 | 1,695 | 5 |
| 31813 | bb53a529 | 2,008 | 6.5% | 10.4; 69.4 | 6.7; 10.9 | 7.3; 64.6 | 3.7; 3.9 | 7.25% | 4,562 | 2,489 | 11 |
| | fd1e9bc6 | 2,008 | one person | 8.0; 14.5 | 2.1; 2.6 | 2.8; 9.2 | 1.8; 2.0 | 7.25% | 3,975 | 1,759 | 30 |

The tail of bug 2742 (0.9% over 30 s) did not recur. That does not show that it is gone.

## `rough-wave`

This is 2f22a095. No download broke. **The host was very busy in the first two runs,** but the quiet third is no better. The crowd is 900 people, and all were served.

| seed | online | over 30 s | a relay | any path | the crowd: a relay | any path | relays known | moves | processor s | held up, s | violated |
|---|---|---|---|---|---|---|---|---|---|---|---|
| 31821 | 896 | 1.0% | 11.2; 30.0 | 3.1; 12.9 | 9.5; 26.3 | 3.7; 12.8 | 7.86% | 1,854 | 2,125 | **1,343** | **P1** |
| 31822 | 825 | 2.4% | 12.5; 39.1 | 3.4; 13.0 | 9.9; 31.4 | 3.9; 13.0 | 8.14% | 2,028 | 2,004 | **1,294** | **`recovery`** |
| 31823 | 733 | 1.2% | 10.8; 32.6 | 3.3; 12.6 | 8.6; 27.8 | 3.6; 13.1 | 7.86% | 1,819 | 1,860 | 2 | **`recovery`** |

- **P1:** one client of 5,899 checks had no answer from 6.4 s before time zero until 23.6 s, which is before the wave.
- **`recovery`:** someone stayed for a minute with a relay that carried nothing. In each of those runs, one blocked person never decided to move, and got no relay.

They resemble bugs 411 and 410, but this line loses only 3%. The histories were not kept, so neither was traced.

## Phases

Seconds since the wave, p50; p99, as the range of three runs. In `wave` these are only the people whose relays died.

| | `wave` | `blind-wave` | `rough-wave` |
|---|---|---|---|
| noticed | 0.6; 0.8 | 0.7; 0.8 | 1.0; 3.1 to 3.7 |
| heard the council | 1.4 to 1.5; 1.7 | 1.5; 1.7 to 1.8 | 2.7 to 2.8; 9.2 to 10.2 |
| traffic by any path | 1.8 to 2.0; 2.2 to 2.3 | 2.1 to 2.2; 2.6 to 2.7 | 3.1 to 3.4; 12.6 to 13.0 |
| decided to move | | 6.1; 6.2 | 7.2 to 7.4; 19.8 to 23.5 |
| moved | | 7.0 to 7.1; 7.8 | 8.2 to 8.7; 21.3 to 25.1 |
| a relay, with no move | 8.2 to 8.3; 8.8 to 8.9 | | |
| after one move | | 7.9 to 8.1; 8.3 to 8.5 | 10.3 to 11.7; 27.5 to 30.0 |
| after more | | 13.9 to 14.0; 14.7 to 21.1 | 17.6 and 22.8; 44.1 and 83.4 |
| the share who moved again | | 22 to 24% | 0, 11 and 16% |

**What stands in the way.** In `wave`, those whose relay died have a portal's fact at 1.6 s, and wait 6.7 s more for its successor. In `blind-wave` over a fifth need a second round, which takes 6 s.
In `rough-wave`, one move alone already misses the target: the slowest 1% hear the council after 9 s, and decide after 20.

## Processor time

Milliseconds for each person cut off, counted as in 2750.

| | clients | council | portals | gateways | lifelines | nodes | relays |
|---|---|---|---|---|---|---|---|
| `wave` | 36.1 to 39.8 | 33.2 to 37.0 | 13.9 to 15.8 | 11.3 to 11.9 | 6.0 to 6.4 | 6.6 to 7.5 | 6.0 to 7.2 |
| `blind-wave` | 38.2 to 39.8 | 26.9 to 28.0 | 10.9 to 12.3 | 9.8 to 10.0 | 5.9 to 6.1 | 1.9 to 2.2 | 5.9 to 6.5 |

In `rough-wave` clients took 21, 32 and 56 ms. Some roles came out below zero there, so its calm is too uneven to subtract.
