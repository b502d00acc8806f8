# 3490: Breaking prepared homes and strain

**Result.** A flood at portals could steer far more people than [3310](3310-a-slow-portal.md) reasoned. That is mended for strain, and open for silence. Prepared homes and pooled buffers held. All four bugs were found by reading, and shown by tests of one package: no flood was run.

## What broke

| bug | what went wrong | before; after | the fix |
|---|---|---|---|
| 3490 | A lifeline sent every call to the portals that were not strained, however few. A wave that strains 40 of 42 would all go to two | With two of three strained, 4 calls of 4 went to the third; none | It has the council's bound: `control.MayAvoid` |
| 3491 | "A third at most" counted the whole roster, but relays are drawn within an operator. All but one of a small operator's portals could be avoided. Another operator could also turn the rule off for everyone | Two of an operator's three counted; none | The third is of each operator's portals |
| 3492 | A strained portal's open homes were closed, and an empty one's credit was repaid. So straining portals in turn had homes drawn again for free, until all were at the one that was spared | After ten minutes, one portal of six got 100% of a crowd; 21% | Strain closes no home |
| | Strain counted as homes were prepared, and again as they were opened. A flood that moved in between steered twice | One of three got 85%; 50% | It counts only as they are opened |
| **3493, open** | Silence closes open homes too, and did in earlier releases | One of six gets 100% | |

The tests of 3492 and 3493 have nobody arrive meanwhile. Arrivals would slow the censor, since a home that has been joined repays no credit.

**Why 3493 is open.** The same fix was tried, and passes its test. But a dead portal's homes would then stay open for epochs, and a rung without credit could give one to a mover who would otherwise keep their voucher.
Closing them only after `timing.SilenceBound` would bound that, and make each draw cost 4 minutes of flood. It was not built.

**What the fixes cost.** An operator's only portal is never avoided. Some relays are prepared at a strained portal in vain. After a strain, a rung keeps more homes open until they fill.

## What held

**Seating,** in 400 random histories of 400 steps, with 6 to 400 relays. They mixed preparing with deaths, withdrawals, failovers, silence, strain, dismissals, snapshots and restores. About 1,500 prepared homes were joined, and 1,100 met a restore.
No prepared relay was in two homes, nobody joined a dissolved home, and no home went without a successor while a prepared relay could serve. The walk was not kept, since `TestPromises` has most of it.

**Real processes:** four members, three portals and 140 relays, on five cores, with about 500 people online. No promise was violated, nobody paid by mistake, and no sound relay was replaced.

| run | faults | checks of P3; P5; `vouchers` |
|---|---|---|
| 1, before the fixes | Three waves. Between 2.5 and 4 s into them: a member lost its disk, relays died, a portal lost its disk, and all members restarted. A restore in the third | 2,007; 2,333; 855 |
| 2 | Much the same. A trace showed six homes prepared and opened, and the same after each replay | 1,710; 1,921; 672 |
| 3 | A restore while three homes were prepared. Then portals were starved in turn, and two at once, under two waves and Sybils who cried wolf. A prepared relay died | 1,425; 1,467; 439 |

The first run's machine was full, and it had no trace. Its waves blocked about two thirds of the relays, and 16% of the waits of those online ended without a relay.
In the third, the restore kept the council from the portals for over 20 s, and the first wave's people waited 44 s at the median. While members declared it in turn, one logged that the council had gone back, though the restore lost nothing. That was not looked into.

`starved-wave` ran once with the rules for strain, on a full machine. All three portals were strained. No promise was violated and nobody paid by mistake. Those online waited 121 s at the median, and 132 at p99, since the shortage lasts 100.

**Outboxes.** 24 connections with frames of up to 512 KB, a third of which were cut short, got only their own bytes, under the race detector too.
200 peers that read nothing held up to twice what was queued: 53, 49 and 132 MB for frames of 100 bytes, 17 KB and 257 KB, where they held 39, 46 and 68 before. It was all freed when they closed.

**By reading only:** liars' counts can add nothing beyond an honest member's, nor pass the bound on prepared homes. A strained portal still takes relays that fail over. The fixes of 3083 and 3311 only delay a verdict.

## Tests that had changed

Seating's audit, the state's walk, the portal's test council and `liveness/hostile_test.go` are as strict as before, or follow the new rules. The audit allows a home to a relay in reserve only if it is prepared, empty and secret.
`TestStrainTakesAMajorityAndCountsOnlyAtAFewPortals` now has two siblings where it had two operators, with the same assertions.

## Not tried

Hostile members on real processes, an upgrade in mid-wave, a restore without the later blocks while homes were prepared (but for the walk), and more than a few prepared homes on real processes.
