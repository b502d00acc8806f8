# Look for another carrier while the old one is only in doubt

**Problem.** Someone who was connected when their relay was blocked waited 6.1 s at p99, and 3.2 s of that went by before the client noticed (journal 167).

**Options.**
- *Give the carrier up sooner.* Not built. A phone stalls for a second or two at each handover. Each stall would cost a new connection, and three in a row count as a freeze or a block.
- *Ping an idle tunnel every second or two.* Not built. It keeps the radio on, and is a rhythm for the border to find. A person notices a block only when they want a page.
- *Doubt first.* Chosen. Two seconds before it would give the carrier up, the client begins an ordinary race, with the old carrier still in place. If that answers, the race ends. No gateway is dialled
  unless the relay is silent to the new dial too.

**Result.** The time unnoticed fell to 0.9 to 1.3 s. With about 720 people cut off at once, on 8 cores, the p99 was 4.7 s in one run and 5.5 s in a later one; with 920 it was 8.7 and 10.1 s. We suspect the machine's processors
for the difference, and did not confirm it. The target is 4 s.

**Left.**
- In the first run, those whose relay was blocked took about 3 s. Those whose relay died took a second or more longer, since they all wait for the portal's first verdict.
- A third or a quarter of interrupted downloads break, most likely because the new home is at another portal. Placement does not yet prefer the same one.
