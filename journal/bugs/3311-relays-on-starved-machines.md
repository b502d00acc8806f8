# 3311: relays on starved machines were replaced

**Found** as 124 violations of P5 in [the whole country](../2962-all-of-surge.md), 121 of them on four machines that were full, and 15 in [2961](../2961-ten-thousand-nodes-on-failing-machines.md). Neither record had the portals' reasons.

**Brought on** with 120 relays in twelve processes, five portals, 600 people online, and a temporary trace of each verdict. Three of the processes were stopped again and again: one from the warm-up on, for 0.1 to 1.5 s with 3 ms in between; one likewise with 10 ms; and one for up to 2.2 s with 60 ms.
Varnia's delays run in the relay's process, so an answer needs several of those turns. No stop lasted 5 s, but silences on the wire did.

| the relay, at its verdict | verdicts before | after | whose fault |
|---|---|---|---|
| had lately stood still for 6 to 17 s, and its uplink had ended. It was given 6 to 8 s | 3 | 0 | **the product's** |
| had been silent for over 5 s, and for four times its longest stall | 6 | 4 | [limit 47](../../docs/limits.md#limits) |
| was in the reserve, and had failed for over 20 s | 0 | 1 | the same; no home lost it |
| was a founding relay, and had not attached in 70 s | 3 | 1 | nobody's: it had never had a portal, which P5 counts as silent |

Each column is one run.

**Cause.** A relay that has lately stood still is given four times as long again. That held only while it kept its uplink, since a dead process's machine closes that. But a starved relay loses its uplink too: a status message that is not taken in 15 s ends it, and so does a move to a sibling. It then had the 1.5 s of a process that has been killed.

**Fix.** The allowance holds unless the port refuses. A relay that is killed after a stall, behind a firewall that drops packets, now takes up to 30 s to be found. `TestASlowRelayWhoseUplinkEndsInAStallIsKept` fails without it.

**The rest is the limit.** A machine that has shown no slowness, and then answers nobody for 5 s, looks like one that has lost power. Giving 30 s to every relay that has said it is short of processors would have saved two of the six, and was not built: a relay that is merely full says the same, and those have the most people.

**The checker** excuses only the faults that a scenario plans, so it counts all of these. That was left as it is. To excuse whatever happens on a full machine would have hidden the first row. How the country's 124 divide among the rows is not known, but most were in the warm-up, where the last row can occur.
