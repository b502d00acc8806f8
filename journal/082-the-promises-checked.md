# The promises, checked on the final code

    go run ./cmd/varnia promises --out out --jobs 24

At 42523e3, whose shipped code is that of d2c8338, on one 32-core machine: 71 trials in 11.5 minutes. Delay and loss were
emulated, and puzzles were cheap. No unbroken run violated a promise, and all 11 broken builds were caught.

`floods` was void in this run, because its sender got out only 66% of the junk meant for the gateways, so the command
exited with an error. Run again by itself (`--only floods`), on the same code, it sent every message and passed: all 2,126 asks
connected, the worst crowd had a p99 of 2.6 s, and no process passed 110 MiB.

Over the other 59 unbroken runs:

| promise | checks | violations | counted apart |
|---|---|---|---|
| P1 | 175,874 | 0 | 0 |
| P2 | 188,155 | 0 | 0 |
| P3 | 86,977 | 0 | 0 |
| P4 | 182,667 | 0 | 0 |
| P5 | 63,301 | 0 | 0 |
| P6 | 9,968 | 0 | 0 |
| P7 | 89,344 | 0 | 0 |
| identities | 2,113 | 0 | 0 |
| recovery | 184,325 | 0 | 0 |

**How far to trust it.** Fresh random schedules found a real violation in three of the five batches that were drawn, the
last of them one batch before this. More would probably find more, most likely in P5 while several relays of one home come and go.
The fix for the last picks the standby that served longest, which is a guess at which one the members know. In `greedy`,
1.0% of asks never connected: see [081](081-what-the-trials-found.md). The waits of 20 s and more are in runs that take every
gateway or portal, or the client itself, away for that long. With 20% hostile nodes, fewer regions were eclipsed than the binomial
chance in every run (0.2% to 0.6% against 3.3%). Those runs share one seed and have only 20 rows an epoch, so that is no
evidence of anything better than the binomial.

`varnia run` repeats any row from its scenario file, which the command leaves in `out`, random ones too.

| trial | checks | violations | apart | asks connected | p99 wait, s | lookups failed | regions eclipsed (binomial) | verdict |
|---|---|---|---|---|---|---|---|---|
| broken-believes-clients | 1084 | P5: 6 | 0 | 100.00% of 34 | 0.714 | 0.00% | 0.00% (0%) | caught: a home was given another relay while one that it had was well |
| broken-expired-lease | 1196 | P2: 47 | 0 | 100.00% of 46 | 2.56 | 0.00% | 0.00% (0%) | caught: a lookup returned a relay whose registration had expired |
| broken-forgets-identities | 866 | identities: 22 | 0 | 100.00% of 36 | 0.714 | 0.00% | 0.00% (0%) | caught: the council lost an identity that it had issued |
| broken-fourth-seat | 3308 | P3: 6 | 0 | 100.00% of 81 | 9.77 | 0.14% | 0.00% (0%) | caught: an identity learned more than k relays in one epoch |
| broken-minority-answers | 1058 | P4: 26 | 0 | 100.00% of 46 | 0.72 | 0.00% | 0.00% (0%) | caught: a lookup was called complete while a majority could not answer |
| broken-no-catch-up | 537 | P1: 65 | 0 | 100.00% of 46 | 0.722 | 62.16% | 0.00% (0%) | caught: a complete lookup missed a saved, unexpired registration |
| broken-no-hint | 797 | P4: 14 | 0 | 100.00% of 34 | 0.731 | 9.86% | 0.00% (0%) | caught: a lookup failed without a retry hint |
| broken-out-by-the-ingress | 816 | P7: 4 | 0 | 100.00% of 26 | 0.704 | 0.00% | 0.00% (1.2%) | caught: node/0 learned the ingress address of portal/0 |
| broken-saved-by-three | 1006 | P1: 12 | 0 | 100.00% of 46 | 0.719 | 7.57% | 0.00% (0%) | caught: a relay held a record saved without a majority of its replicas |
| broken-unsealed-address | 906 | P6: 146 | 0 | 100.00% of 26 | 0.706 | 0.00% | 0.00% (0%) | caught: node/0 learned the listen address of relay/0 |
| broken-without-the-portal | 841 | P6: 20 | 0 | 100.00% of 26 | 0.704 | 0.00% | 0.00% (1.2%) | caught: node/0 learned the listen address of relay/0 |
| clients | 28069 | 0 | 0 | 100.00% of 2845 | 19.8 | 2.03% | 0.00% (0%) | passed |
| clocks | 17116 | 0 | 0 | 100.00% of 1095 | 0.795 | 0.57% | 0.00% (0%) | passed |
| control-believes-clients | 960 | 0 | 0 | 100.00% of 34 | 0.708 | 0.00% | 0.00% (0%) | passed |
| control-expired-lease | 1161 | 0 | 0 | 100.00% of 46 | 2.56 | 0.00% | 0.00% (0%) | passed |
| control-forgets-identities | 854 | 0 | 0 | 100.00% of 36 | 0.707 | 0.00% | 0.00% (0%) | passed |
| control-fourth-seat | 3262 | 0 | 0 | 100.00% of 81 | 4.93 | 0.00% | 0.00% (0%) | passed |
| control-minority-answers | 981 | 0 | 0 | 100.00% of 46 | 0.721 | 8.33% | 0.00% (0%) | passed |
| control-no-catch-up | 435 | 0 | 0 | 100.00% of 46 | 0.711 | 75.51% | 0.00% (0%) | passed |
| control-no-hint | 798 | 0 | 0 | 100.00% of 34 | 0.714 | 8.39% | 0.00% (0%) | passed |
| control-out-by-the-ingress | 819 | 0 | 0 | 100.00% of 26 | 0.704 | 0.00% | 0.00% (1.2%) | passed |
| control-saved-by-three | 968 | 0 | 0 | 100.00% of 46 | 0.712 | 7.87% | 0.00% (0%) | passed |
| control-unsealed-address | 768 | 0 | 0 | 100.00% of 26 | 0.702 | 0.00% | 0.00% (0%) | passed |
| control-without-the-portal | 823 | 0 | 0 | 100.00% of 26 | 0.706 | 0.00% | 0.00% (1.2%) | passed |
| council-crash | 32864 | 0 | 0 | 100.00% of 2855 | 1.25 | 0.00% | 0.00% (0%) | passed |
| council-cut | 33238 | 0 | 0 | 100.00% of 2893 | 1.27 | 0.02% | 0.00% (0%) | passed |
| council-down | 20002 | 0 | 0 | 100.00% of 2073 | 2.71 | 1.15% | 0.00% (0%) | passed |
| everything | 27137 | 0 | 0 | 100.00% of 2552 | 3.45 | 1.90% | 0.00% (0%) | passed |
| floods | 24074 | 0 | 0 | 100.00% of 2126 | 1.32 | 0.00% | 0.00% (0%) | FAILED: the run is void: The flood on the gateway role fell behind, and skipped over 5% of its messages. |
| found-224569308 | 9693 | 0 | 0 | 100.00% of 678 | 1.51 | 9.00% | 0.00% (0%) | passed |
| found-716777455 | 10896 | 0 | 0 | 100.00% of 716 | 23.8 | 4.07% | 0.00% (0%) | passed |
| found-776604329 | 11443 | 0 | 0 | 100.00% of 706 | 13.2 | 0.73% | 0.00% (0%) | passed |
| found-881310527 | 9882 | 0 | 0 | 100.00% of 726 | 16 | 19.22% | 0.00% (0%) | passed |
| gateways-crash | 28995 | 0 | 0 | 100.00% of 2786 | 1.5 | 2.92% | 0.00% (0%) | passed |
| gateways-cut | 27500 | 0 | 0 | 100.00% of 2894 | 2 | 1.06% | 0.00% (0%) | passed |
| greedy | 25662 | 0 | 0 | 98.96% of 2015 | ∞ | 0.02% | 0.00% (0%) | passed |
| hostile-gateway | 16703 | 0 | 0 | 100.00% of 1592 | 1.62 | 1.63% | 0.00% (0.039%) | passed |
| hostile-member | 20395 | 0 | 0 | 100.00% of 1672 | 2.21 | 0.00% | 0.00% (0%) | passed |
| hostile-nodes-02 | 23662 | 0 | 0 | 100.00% of 2702 | 1.51 | 0.00% | 0.00% (0.00053%) | passed |
| hostile-nodes-10 | 23727 | 0 | 0 | 100.00% of 2667 | 1.51 | 0.00% | 0.00% (0.27%) | passed |
| hostile-nodes-20 | 23958 | 0 | 0 | 100.00% of 2715 | 1.27 | 0.12% | 0.24% (3.3%) | passed |
| hostile-relays | 20554 | 0 | 0 | 100.00% of 1535 | 7.57 | 0.00% | 0.00% (0%) | passed |
| nodes-crash | 28500 | 0 | 0 | 100.00% of 2661 | 0.786 | 1.58% | 0.00% (0%) | passed |
| nodes-cut | 26514 | 0 | 0 | 100.00% of 2644 | 0.8 | 1.99% | 0.00% (0%) | passed |
| poisoned | 146669 | 0 | 0 | 100.00% of 18138 | 1.12 | 0.02% | 0.00% (3.4e-05%) | passed |
| portals-crash | 31118 | 0 | 0 | 100.00% of 2839 | 22.9 | 0.19% | 0.00% (0%) | passed |
| portals-cut | 30700 | 0 | 0 | 100.00% of 2890 | 26.3 | 0.20% | 0.00% (0%) | passed |
| random-140573284 | 10390 | 0 | 0 | 100.00% of 698 | 1.8 | 2.86% | 0.00% (0%) | passed |
| random-184383452 | 11331 | 0 | 0 | 100.00% of 698 | 2.5 | 1.15% | 0.00% (0%) | passed |
| random-231292489 | 10850 | 0 | 0 | 100.00% of 737 | 6.74 | 10.32% | 0.00% (0%) | passed |
| random-302985361 | 9146 | 0 | 0 | 100.00% of 727 | 4.2 | 21.10% | 0.00% (0%) | passed |
| random-505354087 | 10464 | 0 | 0 | 100.00% of 708 | 7.51 | 5.17% | 0.00% (0%) | passed |
| random-568114436 | 11896 | 0 | 0 | 100.00% of 702 | 0.724 | 0.00% | 0.00% (0%) | passed |
| random-607599815 | 9742 | 0 | 0 | 100.00% of 721 | 18.4 | 12.78% | 0.00% (0%) | passed |
| random-668102733 | 10735 | 0 | 0 | 100.00% of 691 | 1.22 | 1.24% | 0.00% (0%) | passed |
| random-69071759 | 10672 | 0 | 0 | 100.00% of 671 | 8.33 | 0.00% | 0.00% (0%) | passed |
| random-695314336 | 10834 | 0 | 0 | 100.00% of 707 | 1.2 | 0.00% | 0.00% (0%) | passed |
| random-730744029 | 11366 | 0 | 0 | 100.00% of 757 | 1.21 | 1.50% | 0.00% (0%) | passed |
| random-732306802 | 8358 | 0 | 0 | 100.00% of 722 | 11.3 | 15.85% | 0.00% (0%) | passed |
| random-738354583 | 10464 | 0 | 0 | 100.00% of 689 | 0.719 | 2.87% | 0.00% (0%) | passed |
| random-738920312 | 10093 | 0 | 0 | 100.00% of 744 | 4.4 | 2.93% | 0.00% (0%) | passed |
| random-767035957 | 11252 | 0 | 0 | 100.00% of 681 | 1.63 | 2.39% | 0.00% (0%) | passed |
| random-809463893 | 11387 | 0 | 0 | 100.00% of 705 | 1.6 | 3.76% | 0.00% (0%) | passed |
| random-846646440 | 11559 | 0 | 0 | 100.00% of 703 | 7.65 | 0.81% | 0.00% (0%) | passed |
| random-944009439 | 11783 | 0 | 0 | 100.00% of 719 | 18.3 | 0.73% | 0.00% (0%) | passed |
| random-98993013 | 11584 | 0 | 0 | 100.00% of 716 | 10.1 | 0.30% | 0.00% (0%) | passed |
| random-993172642 | 10432 | 0 | 0 | 100.00% of 698 | 4.73 | 0.00% | 0.00% (0%) | passed |
| relays-crash | 30655 | 0 | 0 | 100.00% of 2660 | 1.31 | 0.00% | 0.00% (0%) | passed |
| relays-cut | 29865 | 0 | 0 | 100.00% of 2862 | 4.77 | 0.00% | 0.00% (0%) | passed |
| rough-country | 18885 | 0 | 0 | 100.00% of 1442 | 11.9 | 0.93% | 0.00% (0.039%) | passed |
| smoke | 2155 | 0 | 0 | 100.00% of 165 | 1.21 | 2.28% | 0.00% (0%) | passed |

## Once more, at 7cd694c

One two-line fix to `rpc` came after the run above, so the trials were repeated without the broken builds and their controls. 48 passed,
20 of them fresh random schedules, and none showed a violation. `floods` was again void beside the others, for the same reason, and was
not run alone this time. The first batch was stopped by a time limit with `smoke` and ten random schedules unfinished or not begun;
`smoke` and ten newly drawn ones were run in their place.
