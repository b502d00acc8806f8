# 1024: Slack and a wave's tail

**Problem.** One run of `wave` had a p99 of 21.4 s for those online ([1022](1022-what-grew-with-the-wait.md)). By the code, one timer that is a second late gives 14 s of slack.
That puts off every retry, and so every step that could show the stall to be over.

These are for people online in the first 45 s of `wave`, one run each, at fd3ba13b with tracing added. All came back, nobody moved by mistake, and both runs on 16 threads were void.

| slack | 32 threads: p50, p99 | most slack in a search, at p99 | 16 threads: p50, p99 | violations on 16 |
|---|---|---|---|---|
| as it is | 5.79 s, 9.58 s | 5.4 s | not run | |
| only after two late steps in a row | 5.35 s, 13.4 s | none | 22.7 s, 64.8 s | 8 of P1, 123 of `recovery` |
| at most half the age of the search | 5.55 s, 8.54 s | 2.1 s | 13.8 s, 29.8 s | none |

**The 21 s did not recur in these, so its cause is not proved.** Timers were late by only 0.44 s at p99. The second row had almost no slack and the longest tail, so slack is not the only cause.
The trace of the slowest searches failed: it counted a dormant client's sleep as a search.

**Nothing was changed.** The third row is the one to pursue. It is a bound in `noteLateness`, in 07b0434a. It needs repeated runs, some with stalls put in on purpose, and the first row on 16 threads beside it.

    sed 's/"90s"/"45s"/; s/3_000, lasts = "60s"/1_250, lasts = "25s"/' scenarios/wave.toml > short.toml
    go run ./cmd/varnia run short.toml --out out

Timing 2c2c532b against 45698f47 in turn met a busy host, and stopped after one run each. The first did not finish in 300 s, while its cores waited 4,871 s for the host.
The second was void, with a p50 of 25.1 s and a p99 of 39.3 s, and its cores waited 1,375 s. Those in the table waited 7 s at most.
