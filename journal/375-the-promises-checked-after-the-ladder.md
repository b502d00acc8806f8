# The promises, checked after the ladder

**Result.** At 3bf9b2c no live run broke a promise. Two faults were found by other means, and are mended: a client could wait up to a day beside a
silent relay, and a busy disk could silence every gateway at once. The checks were made by someone who wrote none of the code. **Only five trials have been run at a later commit.**

| at 3bf9b2c | |
|---|---|
| `varnia promises`, with twenty fresh schedules, less the six large trials | 106 passed, all 18 broken builds were caught, and `online` was void |
| `online` again, alone | passed |
| `outsider` | all 29 passed, and all 24 doctored records were caught |
| `climb-under-faults` (new): a flood, while members lose disks, split and all restart | all 50 newcomers connected, with 35 dear vouchers and a p99 of 25 s. Puzzles were cheap |
| `five-seats` (new): every relay is lost five times in two minutes | no home had more than five relays. All 1,503 asks connected; 3 of 311 moves were mistaken |
| `few-leave-many-leave` (new): a tenth lose a carrier, then a third, and relays die after each | all 1,627 asks connected, and no sound relay was left idle |

Trials ran three at a time on machines of eight cores, which were about half busy. The three `hostile-nodes` trials ran alone. What is promised, and what checks it, is as in
[350](350-the-promises-checked-after-the-new-client.md).

**Void.** `online` first ran with its machine at 99%, and asks began 3 s late. `five-seats` first had a relay join at time zero, which counts as not ready; it now joins a second later. Neither run had a violation.

**Not run here.** `floods`, `cheap-attacks`, `rough-crowd`, `poisoned`, `mute-site` and `slow-council`, which were run apart. Not tried: seven members where a trial has four, real power loss, a live client on the top rung, and a climb with real puzzles.

## A frozen relay that falls silent

Moves on a frozen line are spaced by 16 minutes, two hours and then a day, because such a relay still carries something. But the client went on calling its line frozen after that relay had died or been blocked.
It then kept the long wait with no connection at all, where the promise is at most 32 minutes. Only reopening the app ended it.

The simulation had excused every wait that followed a payment. Held to the published limits, with several bad relays in a row, it failed at its 14th seed. Now a line counts as frozen only for two minutes after its last cut connection (03dab90),
and 20,000 seeds pass. The price is that a censor who freezes a relay and then drops it for minutes gets a client's moves at the silent pace, one in 32 minutes. Reopening the app allowed that already.

The new check was itself wrong once, at seed 6,078. It excused only the seconds in which the client said "filtered", and that notice goes whenever a relay takes a connection. The client had kept to its 32 minutes. The notice still comes and goes.

## "No gateway can be reached"

`TestLookupsNeverMissAcrossEpochs` once failed with this on crowded cores. **A shortage of processors does not cause it.** The test passed 12 times of 12 with up to 12 busy loops on its two cores. Plain lookups never gave that error with 700 busy loops, with gateways at
the lowest priority, or with both paused for up to 11 s.

A slow disk does. A gateway removed its outdated directory while holding the lock that every request needs, and all gateways do so at the start of an epoch. They then finish handshakes and answer nothing. Six networks shared one throttled disk:

| build | gateways stuck in the removal | "no gateway can be reached" |
|---|---|---|
| 3bf9b2c | both, in two networks | 3 times in each, just then |
| 3bf9b2c | one | never |
| mended (44c145d) | both, in one network | never |

The original failure's logs are lost, so that it had this cause is inferred. A stalled disk still gives the test other refusals, since with epochs of 20 s leases and directories soon run out.

## The second reading of five changed tests

| change | as strict? |
|---|---|
| 9df14f4, the doctored record for P3 | **No.** It tripped only the rule for new relays during an epoch. With the rule for relays *of* one epoch switched off, all 12 were still caught. Each rule now has its own name and record, and that edit is noticed |
| c025683, the date of a council's answer | Yes. It is later than the start of the request, which is all that P2 asks |
| 10 s more in `no-catch-up` | Yes. The faults and seed are the same, and the broken build is caught |
| eleven relays tried, not seven | Yes. Each is one over the limit of its day |
| `TestTransportEndsWithItsInput` | Yes. It allows only `LOG` lines after the handshake, and the input now closes while the client is dialling. It passed 200 times of 200 |

## Checks that had become weaker

A second reader found these changes, and that to `outsider`, stricter than what they replaced. But the mend for seed 6,078 gave the client a fresh five minutes after every move. Unexcused time now adds up across moves again, and 20,000 seeds pass.

| check | now |
|---|---|
| `sound_relays_retired` | It did count successors. It missed homes that were opened, or first joined, during the run, and now counts them. Judged again, the five small trials that limit it still have 0; `cheap-attacks` was not judged again |
| `restore-last-seats` | Four die-offs come before the restore, and one after. Its terms require a home with five relays |
| `councilsim` | A new flaw endorses seats for one epoch too long. The first seed catches two relays in a seat |
| the client's simulation | See above |

At e47d032, with these changes and both mends, the three new trials, `restore-last-seats` and `frozen-lines-small` passed. `few-leave-many-leave` and `restore-last-seats` were first void, side by side, with asks over 90 s late and some 3,000 violations of P2, recovery and P1.
Every process of both runs has the same gaps in its log, of 5 and 84 s, and the first violations shown come after one. The machine had been paused, and its wall clock then stepped. So every member's time lagged the checker's at once, which no promise covers.

## The model's last sweeps

These are the four that [308](308-the-ladders-figures.md) left, at one seed each.

| scenario | known: peak, mean | asks held | newcomers' p95, p99 | a phone's day: mean, most |
|---|---|---|---|---|
| `attacks/flood` | 14.2%, 12.5% | 99.53% | 3.6 h, 14 h | 128 s, 4 h (the cap) |
| `attacks/squat` | **53.1%**, 30.8% | 99.99% | none come | 2 s, 113 s |
| `calm/year` | 0 | 99.99% | 45 s, 52 s | 3 s, 510 s |
| `calm/crowded-networks` | 0 | 99.98% | 46 s, 52 s | 3 s, 1,200 s |

No sound relay was left idle in any. With no censor at all, `year` has about 700 moves a day among 2,000,000 people; their cause was not traced.
