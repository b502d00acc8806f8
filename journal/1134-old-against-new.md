# 1134: The waits, old against new

2c2c532b and 47bc7342 ran in turn on one machine of 32 cores, each with its own Varnia. Runs are listed in order, and times are in seconds.
Unless a row says otherwise, its run was valid, everyone connected, no promise was violated, and nobody moved by mistake.

## `wave`, whole

    go run ./cmd/varnia run scenarios/wave.toml --out out

| commit | online: p50, p99, any path | crowd: p50, p99 | its stranded | known | servers' time an ask | cores waited for the host |
|---|---|---|---|---|---|---|
| 2c2c532b, void | 28.8, never | 74.1, never | 38.4% | 13.9% | 0.412 | 442 |
| 47bc7342 | 9.56, 12.45, 8.77 | 1.29, 7.84 | 39.3% | 14.1% | 0.193 | 11 |
| 2c2c532b | 7.13, 11.05 | 1.07, 6.51 | 37.5% | 14.0% | 0.204 | 4 |
| 47bc7342 | 10.00, 11.87, 8.48 | 1.29, 7.86 | 39.7% | 14.1% | 0.188 | 5 |
| 2c2c532b | 7.13, 8.85 | 1.07, 6.28 | 37.1% | 14.0% | 0.187 | 6 |
| 47bc7342 | 9.64, 11.89, 7.51 | 1.29, 7.83 | 39.3% | 13.9% | 0.188 | 3 |

In the first run 83% of those online came back, 4,531 moves were mistaken, and P1 and `recovery` were violated 311 and 1,409 times. The new code met no such host here, but [did earlier](1130-the-bound-on-slack.md).
On a quiet host it is slower: by 2.5 s at the median, and by 1 to 3 s at p99.

## `flash-crowd`, shortened

The command is that of [967](967-a-waiting-clients-work.md#flash-crowd-on-a-machine-of-its-own).

| commit | first crowd: p50, p99, any path | stranded | second crowd: p99 | known | servers' time an ask | cores waited for the host |
|---|---|---|---|---|---|---|
| 2c2c532b | 1.08, 5.16 | 46.7% | 4.72 | 14.5% | 0.142 | 112 |
| 47bc7342 | 1.43, 7.95, 4.13 | 47.3% | 7.12 | 14.5% | 0.153 | 70 |
| 2c2c532b | 1.07, 4.88 | 46.7% | 4.65 | 14.5% | 0.112 | 4 |
| 47bc7342 | 1.37, 7.84, 4.08 | 47.1% | 7.10 | 14.6% | 0.141 | 7 |
| 2c2c532b | 1.07, 4.85 | 46.6% | 4.61 | 14.5% | 0.110 | 8 |
| 47bc7342 | 1.36, 7.84, 4.06 | 47.2% | 7.10 | 14.6% | 0.143 | 5 |

## `rough-crowd`, shortened

    sed 's/"330s"/"65s"/; /"1[78]0s", do/d; s/6_000, lasts = "110s"/3_000, lasts = "55s"/' scenarios/rough-crowd.toml > short.toml
    go run ./cmd/varnia run short.toml --out out

| commit | crowd: p50, p99, any path | stranded | known | servers' time an ask | cores waited for the host |
|---|---|---|---|---|---|
| 2c2c532b | 3.19, 11.5 | 42.0% | 12.6% | 0.178 | 8 |
| 47bc7342 | 3.75, 18.0, 12.3 | 42.7% | 12.8% | 0.267 | 117 |
| 2c2c532b | 3.18, 12.1 | 42.1% | 12.9% | 0.180 | 22 |
| 47bc7342 | 3.73, 17.2, 12.3 | 43.1% | 12.6% | 0.244 | 3 |
| 2c2c532b | 3.23, 11.4 | 42.0% | 12.8% | 0.207 | 3 |
| 47bc7342, one violation of `recovery` | 3.76, 17.6, 12.9 | 43.3% | 12.9% | 0.286 | 10 |

In the last, one person stayed for a minute with a relay that carried nothing. That fits [bug 410](1132-the-tail-on-rough-lines.md), but was not traced.

## One run each

These ran side by side, on 6 to 10 cores each, with a2865049 as the new code.

| scenario | commit | p50, p99, any path | servers' time an ask | |
|---|---|---|---|---|
| `dark-wave`, online | 2c2c532b | 85.8, 94.8 | 0.233 | |
| | a2865049 | 87.7, 96.8, 4.71 | 0.280 | The first crowd's p99 by any path was 3.98 |
| `starved-wave`, online | 2c2c532b | 110, 124 | 0.241 | 2 mistaken moves |
| | a2865049 | 122, 134, 112 | 0.241 | |
| `shaky-lines` | 2c2c532b | 0.87, 41.8 | 0.359 | 40 mistaken moves, and 3 violations of P1 |
| | a2865049 | 0.87, 42.3, 42.3 | 0.282 | [A run on three cores](1131-late-lookups.md) violated P1 once |
| `lost-carrier-small`, crowd | 2c2c532b | 0.54, 4.68 | 0.185 | |
| | a2865049 | 0.55, 7.34, 3.87 | 0.156 | |
| `frozen-lines`, crowd | a2865049 | 4.06, 4.89, 4.89 | 0.407 | Nobody moved |

## Figures of older code

These were in the manual until now. `flash-online`, `slow-line`, `slow-council` and the newcomers' puzzle were not measured again here.

| scenario | commit, runs | p50 | p99 | target p99 | stranded | relays known |
|---|---|---|---|---|---|---|
| `wave`, its first 45 s: people already connected. Nobody moved by mistake, and servers took **0.23 s** an ask, against 0.08 ([more runs](1022-what-grew-with-the-wait.md)) | 74f64763, 1 | 7.16 s | **21.4 s** | 4 s | all | 13.4% |
| the same later; then on a busy host, which is void ([journal 1024](1024-slack-and-a-waves-tail.md)) | fd3ba13b, 1; 45698f47, 1 | 5.79 s; 25.1 s | **9.58 s**; **39.3 s** | 4 s | all | not kept; 13.0% |
| the same before revision 3 | 2c2c532b, 1 | 8.99 s | **11.0 s** | 4 s | all | 13.5% |
| all of `wave` on 16 threads, which is void. All came back, no promise was broken, and nobody moved by mistake | 74f64763, 1 | 17.2 s | **38.2 s** | 4 s | all | 13.8% |
| `dark-wave`: people already connected, with the council down for most of that. By the lifeline, p99 was 4.9 s, and 6.7 s for its crowd. On three cores | 6fdfe407, 1 | 99 s | 112 s | 8 s by any path | all | 14.7% |
| `starved-wave`: the same, with the council up but servers held short of processors. Nobody moved by mistake | 1b62e1d2, 1 | 117 s | 126 s | | all | 15.6% |
| `shaky-lines`: nothing is blocked, and nobody moved. On three cores, **P1 was violated twice and P5 once** | 6fdfe407, 1 | 1.07 s | 51.4 s | | none | no censor |
| `flash-crowd`, [shortened](967-a-waiting-clients-work.md#flash-crowd-on-a-machine-of-its-own): 4,000 ask in 72 s, at the full rate, and not 33,333 in ten minutes. No promise was broken, and nobody moved by mistake. By any path, p99 was 4.1 s | 1634b96d, 1 | 1.41 s | **7.9 s** | 1.6 s for the whole | 47% | 14.6% |
| the same before revision 3, which was faster but for one run's tail | 2c2c532b, 3 | 1.08 to 1.09 s | **4.9, 5.0 and 41.5 s** | 1.6 s for the whole | 47% | 14.4 to 14.5% |
| `rough-crowd`, its first 55 s: uneven mobile lines and hostile relays. **Four of 3,000 never connected** | 74f64763, 1 | 3.62 s | **18.7 s** | 7 s | 42% | 12.6% |
| all of it before revision 3; then with its floods | 534239a7, 3 | 2.6 s for the first | **9.6 to 10.0 s**; **10.2 to 11.2 s** | 7 s | | 12.4 to 12.8% |
| `flash-online`: people already connected, in a twentieth of the country | d5d2833, 1 | 4.07 s | **4.72 s** | 4 s | all | 14.7% |
| `slow-line`: round trips of seconds | 3bf9b2c, 2 | 11.2 s | **21.0 to 21.7 s** | 20 s | 7% | no censor |
| `lost-carrier-small`, which so misses its trial's terms | 74f64763, 1 | 0.56 s | **7.8 s** | 5 s | 20% | 0% |

In `wave` every interrupted download continued. Newcomers must also solve a puzzle: at an assumed phone's speed they waited 31.5 s at p50 and 51.2 s at p99 (`flash-newcomers --real-puzzle`, once, at 7e15231).

- **With gateways and portals both saturated,** only 10% of a crowd connected within two minutes, though nobody got a wrong answer (d2c8338; not measured since).
- **On lines that freeze each connection after 16 KB,** 200 KB take 4.7 s at p50 and **5.1 s** at p99, and nobody pays to move: one run of `frozen-lines` at about 47fa54a0, on seven cores ([journal 1032](1032-frugal-connections.md)).
- **A very slow council counts as down.** In `slow-council`, p99 is **95.8 s** against a target of 20 s (3bf9b2c; see [journal 312](312-no-standby.md)).
- **Slow or hostile gateways** raise `rough-crowd`'s p99 to as much as **12.4 s**, with 70% stranded and 12.5% known (3bf9b2c).
