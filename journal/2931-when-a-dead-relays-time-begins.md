# 2931: When a dead relay's time begins

**Problem.** A third of those who are cut off in the country have a relay that died. They had its successor's first byte after 9.0 s at the median, against a floor of 5.8.

**The timeline,** in seconds from the death. It is from real processes, with a temporary trace in each role: 100 relays, two portals, 700 people online, and 15% of the relays dying. Servers are 40 ms apart, and clients 150 ms. Each cell has the medians of three seeds, run in turn on four cores of a busy machine.

| | floor | before | now |
|---|---|---|---|
| the 5 s begin | 0 | 0.88, 1.15, 1.14 | 0.64, 0.36, 0.40 |
| the verdict | 5.04 | 5.89, 6.27, 6.36 | 5.73, 5.49, 5.62 |
| three members have the report | 5.06 | 5.93, 6.31, 6.41 | 5.76, 5.52, 5.69 |
| and the block | 5.18 | 6.05, 6.42, 6.59 | 5.94, 5.62, 5.92 |
| the successor has its seat | 5.26 | 6.23, 6.61, 6.78 | 6.14, 5.89, 6.15 |
| three members have its registration | 5.30 | 6.38, 6.76, 6.89 | 6.22, 6.03, 6.23 |
| **the first byte** | 6.05 | 7.3, 7.7, 7.5 | **6.9, 6.8, 6.9** |
| the same at p99 | | 7.7, 8.5, 7.6 | **7.2, 7.0, 7.1** |

The floor of 5.8 leaves out the servers' part. The changes below were not measured apart, but all that is gained is in the first row. Runs of twice the size filled the four cores, and two were void, so they are left out. In the two pairs that were valid, the registration came 0.2 and 0.6 s sooner.

**The cause** was the start. The portal's 5 s began at its first ping, and it pinged when a client's question came. But it had been sending that relay its people's traffic all along, and learnt nothing from that, since nothing was owed for it.

| to date the silence by | result |
|---|---|
| when the relay was last heard | It owed nothing then, so a stall of 1 s after 4 s of idleness would cost it its seat |
| the clients' word | One Sybil could turn any stall into a death |
| TCP's acknowledgements | A frozen relay's kernel sends them, and a proxy hides them |
| a heartbeat every 0.5 s | It would cover idle relays too, for 0.9 GB a month and a rhythm that a provider can see. Not built |
| a ping 0.2 to 0.6 s after unanswered traffic, as the relay sends | Two more packets for each burst, and that much later. Not built |
| **a ping in the same packet, if the relay has been silent for 0.2 s** | Chosen. It costs one small answer, which TCP would have sent anyway |

That finds only relays with traffic. The others, and the reserve, must be found at the same time, or the verdicts wait for them. So once two relays, and over one in 128, are 0.1 s late together, all are pinged.

**A wrong guess:** that four late relays, each of which has 32 others pinged, would do. With 100 relays at a portal the pings spread in three steps, and the first run gained only 0.3 s.

**Two holes in the 5 s** came to light, since pings are now on their way when a fault begins. Both were there before.
- A stall that began as a ping arrived was judged a round trip early. The wait now includes one.
- An *outage* of 4.7 to 4.9 s cost a relay its seat. Its uplink was in TCP's backoff, and its port had last been dialled at 4.7 s. It is now dialled at 4.9 s, and the verdict waits for that.

`TestHostileControlsCannotStopADecision` allowed a median of exactly 5 s. It now allows that from when the first answer was due.

**Reports waited for notices that had been put off.** In a small die-off some waited the whole half second for those of far epochs, which were not to be sent for 5 s or more. They now wait only for those that are sent at once. One report still took the half second in a later run, and why was not traced.

**What stands in the way.** The block, the grant and the registration take 0.55 s after the verdict, where their round trips would allow 0.3. They could go inside the 5 s only if they could be undone. But a grant uses one of a home's five seats, exposes a relay of the reserve, and is charged to budgets, and its relay may be at another portal, which would have to hold the registration back. A stall of 4.5 s would then cost a home a seat, which is what the 5 s are there to prevent. So that was not built.

## A relay that dies with its portal (463)

That still waits 4 minutes, if the portal stays down. One that is back in 30 s, as in `surge`, judges its own dead 10 s later, or 20 s behind NAT. A portal and a relay that are cut off together look, to all others, just like two that have died. So any shorter time replaces sound relays in shorter partitions, and it was left as it is.
