# 3251: A member's garbage

**Problem.** Garbage took 23% of a member at the country's peak ([2962](2962-all-of-surge.md)), while it was shedding moves.

**Wrong guess.** We expected the questions, of which a person sends three to each member. But with 30,000 movers and 16 portals a member allocated 1.9 GB, and questions and moves were a sixth of that.
Half was the blocks that it sends to portals, which were copied seven times for each. Another 0.3 GB was outboxes that grew, and were thrown away after one write.

**Roofline.** A portal's blocks are sealed twice, so they need two buffers. An answer needs none that is not reused.

## The changes

These are megabytes that one member of four allocated, from one pair of heap profiles of `bench wave -identities 2000000 -relays 40000 -n 20000 -over 4s`.

| change | before | after |
|---|---|---|
| a reply is copied once, and sealed where it lies | 373 | 123 |
| so are a parcel's blocks | 194 | 88 |
| a poll's answer is sized beforehand | 169 | 132 |
| outboxes borrow large buffers too, in sizes that double | 174 | 26 |
| **all of the member, in 11 s** | 1,510 to 1,545 | 929 to 995 |

Those runs used the same processor time, on five busy cores. Seven members then ran in turn on 32 cores, with `-blocked -n 60000 -over 3s`. The new build also [prepares homes](3250-homes-prepared-for-a-crowd.md).

| | a member's µs a person | the move's p50; p99 |
|---|---|---|
| before | 320; 349; 328 | 0.92, 0.98, 0.92; 1.67, 2.65, 1.91 |
| now | 303; 332; 295 | 0.73, 1.05, 0.67; 1.20, 1.94, 1.11 |

No answer was wrong. The second run before failed, since its generator was 0.66 s late. The hosts held up two of the new build's runs less, so 5 to 10% is the most that can be claimed. The target is 150 µs.

## What stands in the way

The profile is flat. Opening and answering questions and moves is 24%, portals' polls and reports 13% with 8% more for opening and sealing them, verifying moves 8%, and held questions 8%.
Each request of a portal costs a key exchange and a signature. A session would save about 7%, and needs a change of protocol.
A parcel is still copied four times. Fewer would need a reply that is a list of buffers.
