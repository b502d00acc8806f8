# 936: Quick and slow tests, and CI's stages side by side

**Problem.** `go test ./...` ran everything, and CI took 32 to 52 minutes, one stage after another. An open bug's test counted any failure as the bug, even a panic or a hang.

**Measured.** Each test ran in a process of its own, five at a time on four cores. Without `e2e` and `connect` they used about 3,200 s of processor time, of which those under 2 s used
330 s. The largest were `portal` (1,014 s), the council and its ledger (506 s), Varnia's live runs (439 s), `state` (291 s) and `sharedkey` (253 s). The race detector cost 3.3 to 7 times as much, on three samples.

| how to mark a slow test | |
|---|---|
| `-short` | The plain command would be the slow one |
| Build tags | They hide whole files, so tests would be filed by speed and not by behaviour |
| A variable | `go test -run TestX` would say `ok` and run nothing |
| **Skip it unless `-run` is given** | Chosen. One line, and whoever names a test gets it |

CI finds those tests in the source, through their helpers, so that it need not wait for the quick run. It then checks that every test which skipped itself as slow was among them.

**Sharing the machine.** Fixed shares of cores would need tuning whenever tests changed, and were not built. Jobs draw on one pool by weight, the long ones first. Each slow test is its own job, so they fill the gaps.
The weights are estimates: a demo network used about two thirds of a core.

**Cores were not enough.** While several test runs shared one disk, tasks waited for it a third of the time, and fresh demos took over a minute to seat a relay. Two of six `e2e` tests and
outsider's `cuts` failed. Tests on a fake clock sync as fast as the disk allows. So CI keeps every job's files in memory, except those of the README's command.

**What runs twice.** Quick tests of concurrent packages run with and without the race detector. It no longer watches packages without goroutines or locks, nor the slow tests of `state`, `sharedkey`, `seating`, Varnia and `testbed`.
