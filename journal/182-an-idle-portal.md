# An idle portal

**Problem.** A portal with 2,500 idle relays took half a core. The target is a tenth of that.

**Measured** by `cd bench && go run . idle`: one portal of the demo, with its real council, for two minutes. `idle.go` runs unchanged in the tree of
9e95291, where it was given 30 s to settle. Load averages were 40 to 90 on 32 cores. One run a row, and 9e95291 beside it where there is a figure.

| | cores | MiB | 9e95291: cores | MiB |
|---|---|---|---|---|
| no heartbeat, and at most five routine probes a second (6461221) | 0.132 | 294 | 0.666 | 242 |
| and the relays are looked at every 2 s, or when an answer is overdue (53f0edd) | 0.107 | 301 | 0.694 | 245 |
| the same again (9114c5d) | 0.131 | 309 | | |
| **and a large portal pings each relay a quarter as often** (c7edc9c) | **0.059** | **315** | 0.631 | 246 |

The first and third were profiled for part of the time.

**Wrong guess.** That with 200 pings a second in place of 4,000, what remained would be the scans of the relays. They were 27% of the first row. In the third,
64% was Go's scheduler and monitor thread: an idle process pays to wake for every ping, and a busy one had shared that among many.

**Options** for fewer wakings. Only the last was built.
- *Send the pings in batches.* On loopback the answers would come in batches too, and flatter the figure. A fixed tick is also a rhythm.
- *Only relays ping.* It halves the wakings, but the portal notices a die-off later, since it must wait out the longest gap.
- *Ping each less often when there are many.* A die-off is found by the portal's whole rate of pings, which stays near 50 a second.

**What it costs.** At a portal of 2,400 or more, a lone death that nobody complains of takes up to 100 s to find, and a closed port up to 13 minutes.
Memory is a quarter higher. We suspect the carrier's read buffer, 18 KiB a trunk, but did not trace it.
