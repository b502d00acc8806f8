# 1324: One slow replica makes a lookup take over 30 s

**Found by.** A live run.

**Shown.** On the fake clock, with late gateways, no council and a bare majority, it took 38 s. The last replica was 3 s away for the first 20 s.

**Still open.** No fix was tried.

**Test.** `TestOneDelayDoesNotMakeALookupBeginAgain`, marked.
