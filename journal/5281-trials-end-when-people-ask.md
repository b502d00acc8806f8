# 5281: Trials end when people ask, and no homes are prepared

**Result.** In simulation 0.05% of `blind-wave`'s people need a third voucher, where 1.1 to 2.3% did. On real processes the rule works as meant, but the one clean pair of runs shows no gain: p99 is 15.7 s before and after, against a target of 14.
Prepared homes gained nothing that could be measured, and are gone. Second rounds are as common as before.

## Prepared homes

[3250](3250-homes-prepared-for-a-crowd.md) showed no gain on real processes, but blamed its scenario. In `blind-wave` about two thirds of the movers go to homes that are opened for them.
It was cut to 34 s, with no late crowd, and run in turn on 32 quiet cores. The builds differ only in whether `Prepare` does anything. All runs were clean. About 1,900 people decide at 6.6 s.

| seed | moved, p50; p90: not prepared | prepared | a relay after one move, p50: not prepared | prepared |
|---|---|---|---|---|
| 52811 | 7.7; 8.3 | 7.7; 9.3 | 8.9 | 8.5 |
| 52812 | 7.6; 8.1 | 7.5; 8.0 | 8.6 | 8.5 |
| 52813 | 7.5; 8.0 | 7.5; 8.1 | 8.4 | 8.5 |

The same share of relays was known in each pair. Members no longer count the crowd, and the rules of revision 5 ignore a count. That deletes only about 40 lines, since revision 4's blocks must still replay: `seating/prepared.go` and `state/crowd.go` stay for them.
Bugs 3493 and 4431 are in the council's steering by silence and strain, and so remain.

## Third rounds

Someone who is sent to a blocked relay next goes to a home that the crowd has [tried](2680-second-rounds.md), which meant one that was 6 s old and that nobody had left. In four of those six runs some took 23 s or more, and in one of them over 1% of all.

**The first guess** was that a trial over UDP needs longer. With 6.4 s for TCP and 7.2 for UDP (a41bbed8), simulation gave this, over 100 seeds:

| a round lasts: TCP; UDP | need a third: 6 s for both | 6 and 7 s | 6.4 and 7.2 s | the same, and a hold of 1 s |
|---|---|---|---|---|
| 6.0; 6.4 s | 0.41% | 1.09% | 0.38% | 0.06% |
| 6.4; 7.2 s | 1.18% | 0.71% | 0.33% | 0.18% |
| 7.0; 7.8 s | 0.97% | 0.97% | 0.91% | 0.55% |

So any lengths fit only one pace. A trace of the real runs then showed that they cannot be measured at all. By the ledger's clock, the first to leave a blocked home did so after anything from 0 to 10.4 s, where every real round took about 7.5.
That clock moves only when members report, and a wave gives them little to report. The lengths were taken back.

**What was built.** A blocked home's people ask the members about its relay for 5 s before they may leave. A member that has heard half of them, and four at least, names the home in its report, in the list that it has for homes in need of a successor.
Once enough members have to include an honest one, the trial ends. A trial's age no longer matters, but the older half are still preferred. Nothing else follows from a doubt: no home is closed, and no relay marked.

| with a ledger's clock that moves every 4 s | need a third: revision 4's rules | now |
|---|---|---|
| rounds of 6.0 and 6.4 s | 2.27% | 0.04% |
| 6.4 and 7.2 s | 1.35% | 0.05% |
| 7.0 and 7.8 s | 1.06% | 0.06% |

The crowd is shown no more relays: 1,748 to 1,760 over the 100 seeds, against 1,759 to 1,876.

**On real processes** three pairs were run as above, but the machine's host took much of it during the first two. In those the old build's runs had no wave to measure. That is too little to show a gain.

| seed | build | held up, s | a relay: p50; p99; the last | moved again | blocked homes doubted, s before anyone left | sound ones doubted |
|---|---|---|---|---|---|---|
| 52823 | before | 2 | 8.4; 15.7; 23.3 | 232 | | |
| | now | 2 | 8.4; 15.7; 65.7 | 446 | all four, by 5.2 to 5.7 | none |
| 52822 | now | 808 | 11.8; 20.3; 21.7 | 264 | both, by 3.8 and 4.3 | 5 |
| 52821 | now | 2,738 | 41.3; 57.5; 68.2 | 325 | all five, by 4.2 to 28.7 | 7 |

How many move again depends on which few relays are drawn. The last run broke `recovery` three times, and no other promise. Its history was not kept, but some people waited for over a minute.

- **On a starved machine sound homes are doubted too,** since their people's first dials are overdue. That leaves fewer to choose from. With none, a second move is placed like a first.
- **The first to leave a blocked home** is still placed like any mover, and may need a third round or a fourth. That is probably who came last above.

**The censor.** Questions are free, but a Sybil needs half of a home's people to end its trial. The model asks none, so it tests only that trials count at once. These are means in percent, with `attacks/blind-waves.toml`.

| censor (seeds) | known, peak: before; now | mean: before; now |
|---|---|---|
| as written (4) | 51.22; 50.91 | 32.83; 32.62 |
| blocking at once, not following (9) | 21.97; 21.92 | 16.68 ± 0.05; 16.62 ± 0.07 |

## What stands in the way

Two rounds take 15.3 s at the median on quiet cores: 6.6 s to decide, 0.9 to move, 6.8 to decide again, and 1.0 to move and connect. While over 1% need them, p99 cannot be 14 s.
Nothing was found that sends fewer to a blocked relay the first time. Only someone inside the border can tell, and a home fills sooner than its first people can ask.
Doubts could also keep late movers out of open homes. That was not built: we guess that it would spare 0.3% of `surge`'s people, and free questions would then steer every voucher.
