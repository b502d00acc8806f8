# 5280: The time that a portal could not watch

**Result.** With portals that stand still for 0.1 to 0.7 s about once in 1.4 s, a dead relay's people had its successor after 34 to 43 s at the median. They now have it after 7.7 to 8.9 s, against 6.8 in calm.

**Problem.** A third of those whom `surge` cuts off have a relay that died. In [the whole country](3341-the-country-again.md) they took 11.4 s at the median, and its portals waited for a processor half of the time.
[4359](bugs/4359-starved-relays-were-replaced.md) then made that worse. A portal that had lost a fifth of the last 2 s took no silence for evidence, and told its siblings nothing. When all portals are busy, that holds every verdict for as long as the wave lasts.

## Where the time goes

These are real processes with a temporary trace: 160 relays, two portals, four members and 750 people online, on six cores of a shared machine. 15% of the relays die.
In the last two columns both portals are stopped with SIGSTOP for 0.1 to 0.7 s, after running for 0 to 2 s. Each cell is a median, in seconds from the first ping that went unanswered, for one seed.

| | calm | late portals: before | now |
|---|---|---|---|
| the relay's 5 s begin | 0.20 | 0.40 | 0.18 |
| it counts as silent | 1.16 | 1.63 | 1.48 |
| the look begins that a sibling confirms | 2.74 | **29.98** | 2.67 |
| the last dial | 5.17 | 5.46 | 5.41 |
| the verdict | 5.33 | 32.35 | 5.96 |
| the report leaves | 5.34 | 32.38 | 5.98 |
| three members have the block | 5.51 | 32.52 | 6.09 |
| the successor has its seat | 5.64 | 32.64 | 6.21 |
| three members have its registration | 5.92 | 32.89 | 6.36 |
| the first byte, from the death | 6.8 | 34.0 | 7.7 |

So in calm nothing is left to cut but tenths: 0.6 s from the verdict to the members, where round trips allow 0.3, and 0.7 s of the client's round trips. [2931](2931-when-a-dead-relays-time-begins.md) says why those cannot go inside the 5 s.

| the first byte: p50; p99 | before | now |
|---|---|---|
| seed 5280 | 34.0; 55.3 | 7.7; 8.3 |
| 5282 | 43.1; 55.1 | 8.8; 9.3 |
| 5283 | 34.0; 50.3 | 8.9; 9.3 |
| 5281, with the portals running only half of the time | not run | 10.2; 11.4 |

The builds took turns. No promise was violated. The stops ended about 45 s after the deaths, which bounds the first column.

## The rule

While a portal stands still, its machine keeps what relays send. So nothing in the midst of a silence goes unobserved. The portal can be wrong only at the two ends: its ping may have left late, and the answer may be waiting unread.
It now records its lapses, by its meter and by its own ticks, and gives each end time in which it runs: 0.2 s for the ping to leave, and an answer's time and up to 0.4 s after the last dial.
Time in which it runs also fits a long queue for a processor, since each 50 ms of it is then one pass through the queue. The rounds of controls are as they were, and a sibling must still miss the relay. That sibling dials until it has run for the whole wait, where it used to give up.

| option | why not |
|---|---|
| Count only rounds that no stall touched | With a stall each second there are hardly any |
| Take all lost time off the 5 s | It needs 7 s at three tenths lost and 10 s at a half, to guard against nothing |
| Eight times the worst delay after the last dial, as before | That is 2.5 s after any stall of 0.4 s, and nothing for stalls that ticks miss |
| A shorter wait for a relay that has said that it is only a little starved | It is less safe, since a mild shortage is the usual warning of a worse one. In a fifteenth of the country none of 192 dead relays had said so |
| Handshakes on demand at a late portal, for those who are blocked | In simulation their fact is 0.8 s later at the median than in calm, and 1.0 s at p90. Clients ask for it 0.75 s ahead, and then wait for their last dial |

The first end had no allowance before: a stall as the ping was put came off the relay's 5 s.

## Safety

With both portals running only half of the time, 15% of the relays were paused for 4.8 s every 9 s, for 50 s. None was replaced, and nobody paid.
`TestAPortalsLapsesShortenNoRelaysTime` does that in simulation, with a ping that leaves up to 1.8 s late and a sibling that misses every relay.

`TestAStarvedPortalTakesNoSilenceForEvidence` told the machine that the portal was starved. It now tells it that the portal lost all of its time, since one that has lost a fifth does decide.

## What stands in the way

- A relay that dies while it says that it is starved still gets 45 s, and one behind NAT 20 s.
- In the fifteenth one dead relay of 192 got 45 s, since Varnia's dead keep a kernel that acknowledges, and it was at its portal's own site. Varnia now keeps relays 10 ms from servers.
- One successor in twelve is blocked in `surge`. Its people have it at about 7 s, and need another 7. In a second fifteenth, leaving out its one starved machine, 106 of 240 such people had a relay within 15 s. All 190 verdicts there fell within 0.3 s.
