# 5562 and 5563: calls on a distant line

**Found** by tracing the marked test of [1913](1913-strands-that-froze.md), on a line with a round trip of 2 s.

| bug | what showed | cause | fix |
|---|---|---|---|
| 5562 | STUN was given 1 s to answer, and counted as silent. That ended sound braids, and a blind dial can count towards paying | A frugal dial waits 3 s for its hole. If the relay's datagram came just after that, the line's meter took it for the answer to the flight, and so the round trip for a few milliseconds | Such a datagram is not passed to the carrier |
| 5563 | Every call failed for 40 s, and the client said that no gateway could be reached | A connection to a front is left after a silence of over five round trips. A call gave up after 10 s, which is just too soon, so each used the same frozen connection | A call waits six round trips if that is longer. A receipt after 10 s still counts for nothing |

**Cost.** None on a line whose round trip is under 1.6 s.

**Tests.** `TestALateOpenerIsNotTakenForAnAnswer`, and `TestADistantFrozenLineDoesNotLoseItsGatewaysToCalls`, which failed in ten runs of ten without the fix.
