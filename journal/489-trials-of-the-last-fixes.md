# 489: Varnia's trials of the last fixes

Only some trials were run again after [492](492-varnias-trials-at-the-end-of-the-round.md). No limit was changed, and a later pass does not undo a failure.

## On a shared machine, at d16009b2

`trapped` (p99 8.07 s) and `fake-relays` passed on 16 cores. These runs, on cores that were full, did not pass:

- `cheap-attacks` was void on 8 cores and on 12, **with violations of P1 and `recovery`,** which count even so. Beside three other trials it was not void, and failed with a p99 of 27 s against 10 s.
- `lost-carrier-small` failed beside three others, with 8.7 s against 5 s, and alone on 4 cores, with 5.2 s.
- `frozen-lines-small` failed beside three others, with a p50 of 83 s against 70 s. On 4 cores it was void, as it was at 322008cc.
- `overload-wave` was void beside three others, and `fake-relays` did not pass on 4 cores.

That fits the known [collapse under overload](../docs/performance.md#where-it-is-slow), but the runs were not traced.

## On 32 quiet cores

To tell load from a cost of the fixes, three of those trials were run in turn at 322008cc and 8903a23c, three times each. All nine runs passed at 8903a23c. At 322008cc, `overload-wave` failed once, with 11.7 s.

| at 8903a23c | p99 |
|---|---|
| `frozen-lines-small`, the crowd | 76 to 79 s |
| `lost-carrier-small` | 4.5 to 4.7 s |
| `overload-wave`, those online | 5.1 to 5.3 s |

## With the final programs

At 98682afd, each alone on 18 cores, `cheap-attacks`, `trapped` and `fake-relays` passed in one run each. No other trial was run with the fixes that came after 8903a23c, so what those cost in speed was not measured.
