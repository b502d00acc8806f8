# Spreading a crowd

**Result.** In a sudden crowd a home takes at most one more fair load than its size, where it took four times its size. That halves the worst load at no cost while the reserve is comfortable. **It does not help after a die-off,**
which is the case that [980](980-rehearsing-the-surge.md) met: a relay must still bear about 300 arrivals.

**Why.** The relays shown to a crowd are its number divided by the size of a home. A short reserve triples that size on purpose ([302](302-how-large-a-new-home.md)), so to halve the load is to double the relays that a follower learns.
Only unevenness is free to remove: ready relays took four times their size, and those opened during the crowd just their size.

Seating alone, one seed. Each cell is homes used, and the most movers in one.

| crowd | before | ready ones take twice | **shipped: cold ones too** | never over the greater of its size and two fair loads |
|---|---|---|---|---|
| 120,000 in 6 s, 40,000 relays | 1,635; 268 | 1,761; 134 | 922; 134 | |
| 30,000 in 6 s, 10,000 relays | 249; 268 | 420; 134 | 249; 134 | |
| 47,000 in 6 s, after a fifth of 16,000 died | 64; 865 | | 181; 336 | 234; 252 |
| the same in 40 s | 204; 317 | | 204; 317 | 208; 252 |

More people now land on a relay that was seated under 2 s ago, and may wait for it to register: 93% against 86% in the first row, and 61% against 22% in the second.
The last column may be worth its few relays, but was not run against the censors.
