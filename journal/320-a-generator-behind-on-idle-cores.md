# A generator that fell behind on idle cores

**Result.** `slow-council` is valid on 16 cores: 1% of asks begin 12 to 16 ms late, where it was 4.2 s. The check is unchanged.

**Problem.** A live run gave all 24,000 clients one process, and a process gets four processors. While the council and the portals were
away, about 2,000 of them were open at once and kept trying. The late asks were all due between 90 s and 131 s, and `perf` showed that process busy
with their handshakes and its garbage, while a third of the machine idled.

**Change.** There is now a process for every 750 people in a scenario's crowds, up to eight. The same seed therefore draws other people,
from the same distribution, in scenarios with large crowds.

**What it uncovered.** The one process had been a throttle too. Without it the run needs 15 cores at its peak, and on eight it collapses
and does not recover, with the old client and with the new. So its trial counts as a large one.

**The 56 who paid.** In the first valid run, 56 people left sound relays, nearly all 2 to 3 s after the portals' pause had ended. Pings were
answered again, so every relay was steady. But each portal had thousands of handshakes to work through, and dials failed. Now no relay counts as
steady after a pause of its portal, for as long again and at most 10 s. In the next run nobody paid by mistake. Only this scenario tests that rule.
A portal that is slow at handshakes without ever pausing is not covered.
