# 5121: What revision 5's fixes cost in a wave

**Question.** The fixes give up several shortcuts, and wait longer where a party may be starved. What does `wave` pay?

**Answer.** About 2 s at p99 for a relay, and nothing for traffic by any path. The fixes were timed together, so the 2 s are not divided among them. Their own entries have what each cost in simulation.

The commits took turns on 32 quiet virtual cores of AMD EPYC, as in [2750](2750-the-wait-after-the-redesign.md#method), with a new seed for each pair. These are all twelve runs. Each was valid, with no violation and no mistaken move. Waits are p50; p99, in seconds.

| seed | commit | online: a relay | any path | the crowd: a relay | any path | relays known | held up, s |
|---|---|---|---|---|---|---|---|
| 51101 | 259a0610 | 8.4; 9.1 | 2.3; 4.0 | 1.3; 6.9 | 1.3; 3.0 | 14.5% | 54 |
| | cf2212a5 | 8.2; **46.5** | 2.2; 3.4 | 1.3; **28.0** | 1.3; 2.7 | 14.5% | 5 |
| 51102 | 259a0610 | 7.9; 8.7 | 2.1; 3.6 | 1.3; 6.3 | 1.3; 2.5 | 14.5% | 5 |
| | cf2212a5 | 9.2; **46.5** | 2.4; 4.3 | 1.3; **27.1** | 1.3; 3.1 | 14.4% | 70 |
| 51103 | 259a0610 | 8.2; 8.9 | 2.2; 3.7 | 1.3; 7.2 | 1.3; 3.0 | 15.3% | 8 |
| | cf2212a5 | 8.8; **46.4** | 2.2; 3.9 | 1.3; **21.0** | 1.3; 2.9 | 15.0% | 11 |
| 51201 | 259a0610 | 8.4; 9.0 | 2.3; 3.7 | 1.3; 6.9 | 1.3; 3.0 | 14.1% | 6 |
| | 8488cc43 | 8.4; 10.9 | 2.3; 3.6 | 1.3; 8.0 | 1.3; 2.7 | 14.4% | 6 |
| 51202 | 259a0610 | 7.8; 8.4 | 2.1; 3.4 | 1.3; 6.8 | 1.3; 2.4 | 14.4% | 2 |
| | 8488cc43 | 8.5; 10.7 | 2.2; 3.7 | 1.3; 8.1 | 1.3; 2.8 | 14.3% | 3 |
| 51203 | 259a0610 | 7.8; 8.3 | 2.1; 3.4 | 1.3; 6.7 | 1.3; 2.5 | 14.4% | 4 |
| | 8488cc43 | 8.4; 10.5 | 2.1; 3.5 | 1.3; 8.6 | 1.3; 2.5 | 14.3% | 6 |

**The first three pairs found a fault that no test had.** Dead relays got the 45 s that are meant for starved ones. One stall as a relay started counted as starvation for a minute, and the kernel's acknowledgements counted for relays at the portal's own site. [4359](bugs/4359-starved-relays-were-replaced.md) has the rule as it was mended.

**Not traced:** who the last are at 8488cc43. The last deaths were found in 4.3 to 4.6 s. A guess is that Varnia's clients share a process, so one stall of half a second begins everyone's 5 s again; each payment's `unfit_until` would show it.
