# 2101: watchdogs that stopped the tests

**Found by** repeating `go test ./...` with 2 to 32 threads, on nine busy cores.

**How it showed.** With 32, `internal/testbed` took 516 s once, and once passed Go's limit of ten minutes. With 16 it took 91 and 92 s.

**Cause.** Every 10 s, each test on the fake clock took a trace of all goroutines of the process, which stops them all. With 32 networks that was about 20 MB, and was taken twice to find its size. The traces then left little time for the tests.

**Fix.** Watchdogs share any trace of the last 5 s. A test that ends still takes a fresh one. With 32 threads the package then took 56 s, in one run, on the same cores with less load.

**Test.** `TestWatchersShareARecentDump`.
