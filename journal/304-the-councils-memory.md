# The council forgets identities that have moved

**Result.** An identity that has re-hopped is forgotten after 114 epochs, when its voucher must have expired, and checking in does not keep it. It was kept for 360.
At full size `habits-flood` now holds 99.30% of asks, with 14.5% known and a newcomers' p95 of 3.6 hours (one seed).

**Problem.** At full size `habits-flood` held 83.6% of asks and shut newcomers out ([300](300-the-ladder-alone.md)). A tenth of Varnia hid it, because it had the whole country's memory.

**Trace.** With a tenth of the memory too, the tenth fails alike: 82.1% held. The table was full by day 70, at 1,575,000 identities, and 1,245,000 of them had moved.
Each newcomer leaves three or four behind as it climbs. They were kept only so that their vouchers could not be spent again, and a voucher lasts 112 epochs.

| a tenth of Varnia with a tenth of the memory, one seed | asks held in the flood | newcomers' p95 in the siege |
|---|---|---|
| as before | 82.1% | not run |
| **forget those that have moved** | 99.8% | 46 s |
| the same, and the first rung may fill only half of the table | 99.8% | 11 min |

The last row also holds a squatter to 49% of the relays, where the second gives it 64%. But the siege's own re-hops then close the first rung. The rivals are in 0dc2f5d.

**Why it is safe.** The council refuses a voucher 113 epochs after its date, whatever the roster says, and a test ties that to the default life of a voucher. The 114 are counted from
the move and not from the last check-in, or someone who seldom asks could lose the old identity while still retrying the move. The `identities` promise now says that it covers a replaced identity
for four weeks. The checker never asked more of those, and is unchanged.

**Left.** The flood had 11.1 million identities in the table by day 50, near the 12 million at which the first rung closes. A censor can also fill that share with identities that stay, for about 9 million puzzles.
Newcomers then pay 16 puzzles, and wait 12 minutes at p95. By arithmetic, filling the rest takes over 100 million more; that was not run.
