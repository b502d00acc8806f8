# 3522: two guards could hold every urgent request (narrowed)

**Found by** a model that [tried to break the grace](../3520-breaking-claims-and-grace.md).

**Cause.** A hedge that won gave the 2 s of grace back, so two guards could take turns. That was one form of three. They could also both be late, as all gateways are in a wave, which renews the grace on purpose. And while a guard has lately served, no third is asked for 5 s. None of the three had an end.

**Fix.** The guards' changing places renews nothing. And once requests that went only to them have been late for 10 s in all, a third is asked at the usual time. If it is quicker it takes the first place.

| on the scheduler alone | before | after |
|---|---|---|
| four requests, with guards that take turns | 11.4 s | under 6.2 s |
| both are late by 1.25 to 5.75 s | for ever, or until one is 5 s late | 16 s at most, in all |

**Cost,** by reading, since no wave was timed. After a hedge has won, the next request is copied to the other guard sooner, on a connection that is open. A person whose requests are late for over 10 s in all dials one more gateway.

**Open.** The 10 s. To ask a third sooner costs every late person a handshake, which is what the grace was built to spare.

**Tests.** `TestTwoGuardsThatTakeTurnsGainTwoSecondsInAll` has lost its mark. `TestTwoGuardsThatAreBothLateLoseTheirPlaces`. `TestTwoGuardsThatAreBothLateGainTwoSecondsInAll` is marked.
