# 2960: the whole country, in real time

**The questions, each written before its run.**

1. `surge` has a crowd, restarts and a partition, and none of those has run on real machines. Does a twentieth of it, at 3f07f41a, come through valid and clean, with its machines as full as the whole's?
   We expect one fault of the harness, and that the crowd fills the machines of phones, so that 95% have a relay in 15 s.
2. What limits the whole country in real time at 3f07f41a? The first run shows that it cannot meet its target, and that nothing happens after the wave's first minute. So this is `surge-short`, now with the crowd's spike and the member's restart, and all of `surge` is kept for the mended code.
   Its 400,000 phones need 1,400 cores, so no smaller run can say.
   We expect not: 90% with traffic in 8 s, 75% with a relay in 15, and a p99 of 30 s. The council should set the median, and a few full machines of phones the tail.
