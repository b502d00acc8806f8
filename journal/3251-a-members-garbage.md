# 3251: A member's garbage

**Problem.** Garbage took 23% of a member at the country's peak ([2962](2962-all-of-surge.md)), while it was shedding moves.

**Wrong guess.** We expected the questions, of which a person sends three to each member. But with 30,000 movers and 16 portals a member allocated 1.9 GB, and questions and moves were a sixth of that.
Half was the blocks that it sends to portals, which were copied seven times for each. Another 0.3 GB was outboxes that grew, and were thrown away after one write.
