# 2900: a queue for a whole wave, and applying beside consensus

**Result.** Seven members of 8 cores hold **20,000** moves a second for a minute, among 10,000,000 identities. Of 600,000 who ask in one second while a member is killed, 99% have moved in **26 s**, and the last in 30.4.
Before, they held 11,000 to 14,000, and the p99 was 52 s with a smaller state ([2560](2560-armed-vouchers-and-bundles.md)). A member's time for a person is still 0.21 to 0.24 ms, against a target of 0.15 and a roofline of 0.04.
[2901](2901-five-times-the-wave.md) has the run through real gateways, portals and relays.

**The problem.** A block's steps were serial, and applying was the longest. The queue held 65,536 moves, so members shed different people, and each verified the others' on consensus's time. Those who were shed or late came back too soon, through several gateways.

**The roofline.** Six misses of the cache put applying at 3 to 4 µs a move. With the tunnels between these machines a member gets 5 to 6 of its 8 cores, so 0.15 ms a person would allow about 37,000 a second.

## Applying: from 12.7 to 6.5 µs

`go test ./internal/council/state -run X -bench ApplyWave`, one pair on busy cores. Both left the same snapshot. The two changes were timed together, so their shares are from the profiles.

| change | µs before | after |
|---|---|---|
| a bundle keeps each open home's fit, and works out again only that of a home that has changed | 4.2 | 1.6 |
| the links of 64 lookups are fetched from memory together. This lost in 2560, when the row above hid it | 5.2 | 2.0 |

The fits are kept only within one bundle, where three methods can change the state. To keep them for good, every method would have had to know of them.
A table also copied a page at its first change after a snapshot, however long ago that was written, so a wave could copy 20 KB for each move. It now does so only while the snapshot is in use. No run here follows a snapshot, so that gain is not measured.

## Applying beside consensus

A block's digest and roster are now fixed before its bundles are applied. Those follow with the state still locked, while CometBFT agrees on the next block, and the next digest covers their counts.

| not chosen | why |
|---|---|
| All of a block one height late | A change of members would take effect a block later, and snapshots would need the last digest |
| Applying a proposal before it is decided | Seating cannot be rolled back |
| Letting readers in between bundles | Under a lock that only slices the time. It needs one look at the state for each turn, where a question has four |

The price: the relays that moves change are in no digest. A member that differed only in those would be found by a later count, or by its snapshot. [3102](bugs/3100-trying-to-break-the-councils-pipeline.md) has since put them in the next digest.

## The queue

- **It holds a whole wave,** and a member's lanes hold as many requests. All members then have the same moves, in nearly the same order.
- **A move that is far back is told at once when to return,** and keeps its place. The hint is two thirds of the expected wait, since to come early and be held costs nothing. If it is signed again unchanged, it is not verified again.
- **Answers to questions say how long a move would wait,** and the client hedges that much later. The cost: in a wave, a gateway that swallows a move delays it by up to 5 s, not 0.9. Two hostile members cannot bring that about.
- **Those who return get their home's last answer,** if their own move is saved. They come one by one, and making an answer for each was 14% of a member.
- Bundles may fill all of a block that the pool leaves, which is 31,000 moves. Timeouts for a proposal, for passing a block on, and for a keeper grow with its size.
- A relay that people merely leave is no longer endorsed again for every epoch. With one epoch that was 3% of a member, and real portals ask for 14.

We first had a far move held for 4 s, so that the ledger's rate would be known by then. Ending 500,000 waits took one goroutine over 3 s, and clients hedged meanwhile.

## Seven machines

**The question.** On 32 cores seven members have three each, and the generator is late. With 8 each and 40 ms apart, how long do 80,000 and 600,000 take, and does applying beside consensus gain anything? We expected 25,000 a second, and a fifth more with it.

Six more machines played `wave -blocked -gateways 48`, as in 2560. Each row is one run, and each time is from a person's first question, so it includes the 5 s that a fault is given. No answer was wrong, and nobody went without.

    -identities 4000000 -relays 50000 -n 80000 -over 1s -then 5/11s -then 600000/1s -kill 20s -patience 45s

| | p99 of the 80,000; of their move alone | p99 of the 600,000 | a member's ms a person |
|---|---|---|---|
| quicker applying, the queue, later hedges and larger blocks | 8.6 s; 3.1 | 37 s | 0.24 to 0.27 |
| and applying beside consensus | 7.7 s; 2.2 | 31.7 s. One generator was late | 0.25 to 0.26 |
| that, with `GOGC=300` (**lost**) | 7.8 s; 2.3 | 39 s. Two or more were late | 0.20 to 0.33 |

Among the full blocks that were traced, saving and applying fell from 0.3–0.5 s to 0.06–0.15, and the rate rose from 21,000 a second to 35,000.
Collecting garbage is a tenth of a member, so we guessed that more room would help. It doubled the memory, and we suspect that first touching a page is dear in these virtual machines. That was not traced, and the generators had the same setting.

The last run added the longer lanes, the hint at once, and the home's last answer, together. It had 10,000,000 identities. One generator of six was 0.55 s late, where 0.5 is allowed, so `wave` failed it. Its p99s were within 0.3 s of the others'.

    -n 100000 -over 10s -then 1200000/60s -then 5/12s -then 600000/1s -kill 89s -patience 42s

| stage | result | in 2560 |
|---|---|---|
| 10,000 a second | the move's p50 0.78 s, p99 1.9 | 1.7 to 2.0, and 3.1 to 3.4 |
| 20,000 a second, for a minute | all moved; the move's p50 1.2 s, p99 4.4 | 40% gave up |
| 600,000 at once | p50 20.6 s, p99 25.7 to 26.0, the last 30.4. The ledger decided 31,000 a second, and 29,000 were served, going by the p99 | 54% in 45 s |

## On 32 cores

`wave -blocked -identities 2000000 -relays 40000 -gateways 8 -n 120000 -over 5s -patience 15s`, in turn with 3f07f41a. Seven members and the generator fill the machine.

| | answered, of 120,000 | the move's p99, s | a member's ms a person | passed |
|---|---|---|---|---|
| before | 105,820; 68,192; 110,697 | 7.7; 7.2; 7.0 | 0.42; 0.38; 0.40 | none |
| after | 120,000; 120,000; 118,614 | 3.5; 3.8; 5.2 | 0.30; 0.31; 0.34 | the first. In the others the generator was 0.56 and 0.66 s late |

## What stands in the way

Members are now short of processors, and no longer wait for consensus. This is one's profile at 20,000 a second:

| | share |
|---|---|
| opening and answering three requests | 21% |
| verifying moves, of which a fifth on consensus's time | 15% |
| portals' polls and reports | 15% |
| collecting garbage | 11% |
| homes' answers; held questions | 7%; 4% |
| applying | 5% |
| the database's compaction | 4% |

1. **One record for each home in a wave,** shared by all turns. A question still looks in four tables, and its answer is encoded anew.
2. **First questions are hedged twice each** in a burst, and a lane ignores a gateway's withdrawal of one.
3. **One block in ten still needs a second round,** even below capacity, and that sets the move's p99. In the trace that we read, a member often learnt of a decision before it had the block, so we suspect proposers that lag.
