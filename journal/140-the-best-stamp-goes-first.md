# When there is too much to check, the best stamp goes first

**Problem.** A ratio of 18 is still a price that a state can pay: 125 cores keep one worker busy at every member. The queue was first
come, first served, and being turned away cost nothing, so whoever sent fastest had all its places. And a memory that forgets lets a
large enough stock be replayed for ever: 32,768 stamps, or 40 minutes of one core, were enough.

**Choice.** One order settles both. A stamp's digest shows how much work went into it, the same at every member.

- The queue takes the lowest digests first, and drops the highest when it is full. Sending again does not change a solution's place.
- A memory that is full (262,144 facts for each epoch's challenge) forgets its weaker half, and from then on answers "busy" to any stamp
  as weak. So no stamp is hashed for twice, and what a flood does to one epoch's challenge does not reach the next.
- A client, node or relay that is put off spends one more search on its stamp before it asks again, and keeps the best. It stops at 64,
  four puzzles' worth, since a client cannot tell a council that is busy from one that is down.

To hold honest people to n searches for a stamp, the censor must fill the workers with solutions of that strength. The cheapest are right
ones, at 15 + n searches for 15 hashes. So shutting them out takes about 650 cores for each worker, or 1,300 against the 4-core member of
[operating.md](../docs/operating.md). By way of the memory it takes 64 × 131,072 searches, half a million puzzles, for each epoch.
These figures are worked out. The tests run both mechanisms at small sizes; no live run had the processors to reach them.

**A wrong turn.** At first a wrong solution's right parts were remembered with its stamp's strength. One strong stamp then counted as
fifteen towards raising the bar, and about 40,000 puzzles an epoch would have shut newcomers out. Now right parts are forgotten first. The
price: a censor that overflows the memory with them, which takes over 8,000 puzzles, can have eight hashed again for each new stamp. Its ratio
against seven members is then 2.2, and the order of stamps still holds.

**Not tried.** A time in the stamp would let the memory forget freely, but every retry would need a new stamp and a right clock. A lottery for
places gives a new draw to whoever sends again, which favours the flood.
