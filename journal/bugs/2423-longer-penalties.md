# 2423: penalties that outlast a term (narrowed)

**Found by** a model that [read the scheduler](../2423-what-is-open-at-the-fronts.md).

**Cause.** A term lasted 200 s at most, and its name was tried every few seconds. So a longer penalty never ended, nor one that any attempt renews.

**Fix.** Terms go on to 400 and 800 s. The second half of each is silent, but for its last 15 s. The silence comes last so that a cut which passes early costs nothing more.

| two names at one address, in simulation | before | after |
|---|---|---|
| a penalty of 5 minutes | shut out | 17 min 42 s |
| one of 20 s that any attempt renews | shut out | 2 min 35 s |
| one of 90 s (`long_penalty.txt`) | 157.3 s | 158.4 s |

**Cost.** After a cut of over 11 minutes at an address with two names, a good name can wait 400 s and later 800, where it waited 200 (bug 2421). A cut that ends in a silence is noticed at its end.

**Open.** A penalty of over 800 s. Terms that doubled for ever would pass it, but a day's outage would then cost half a day more.

**Tests.** `TestALongOrRenewedPenaltyShutsNobodyOut` is the former marked test. `TestNoPenaltyShutsAClientOut` is marked, with 15 minutes.
