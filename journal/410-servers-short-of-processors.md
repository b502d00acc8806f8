# Servers that are short of processors

**Result.** A portal that is short of processors keeps itself so: it spends its time checking relays, which seem late only because it is busy checking them.
With a portal held to about the processor time of a calm network, a wave's people waited a median of 37 to 71 s, and many paid to leave sound relays.
After four changes of rules (64b0c47) they wait 7 to 23 s, and in three runs of four nobody pays by mistake.
**Those changes are not merged,** because the ordinary wave may be slower with them.

No role stayed down once its shortage ended. **The collapse of a whole test on one machine is not cured by them.** There every role is short, the clients included.

## Method
`wave.toml` at a fifth of its size, with 30 nodes, on 8 cores, of which it needs about four: 1,500 people online, of whom 517 are cut off, and a crowd of 600 over a minute.
Relays die at 5 s and are blocked at 10 s. From 4 s to 64 s the processes of one role have a cgroup quota. Rows marked * stopped and continued them every 30 ms instead,
which is less exact. Each figure is one run, with one seed. With no limit those online wait 3.4 s at the median, and 472 people move.

## One role at a time, before the changes
| short of processors | cores each | online, p50 | mistaken moves | backlog gone, after the limit | checker |
|---|---|---|---|---|---|
| portal | 0.17 | 4.2 s | 0 | during it | |
| portal | 0.12 | 68 s | 183 | 16 s | void |
| council* | 0.05 | 7.6 s | 0 | during it | |
| council | 0.04 | 62 s | 26 | 11 s | void |
| gateway* | 0.03 | 3.7 s | 0 | during it | |
| gateway | 0.015 | 6.8 s (p99 66) | 0 | 11 s | P1 193 times |
| all relays* | 0.35 | 64 s | 1,637 | 21 s | void; P1 twice, P5 once |
| all clients* | 0.6 | 69 s | 224 | 21 s, but for a few | void; P1 639 times |

- **The portal** at 0.12 served 3 people in 50 s. In a profile of a like run, clients' handshakes had 3% of its time, and its own handshakes with relays over 25%.
- **The council** at 0.04 has less than half of what it uses in calm, and moves nearly stop. At 0.06, with the last change below, its backlog drained during the limit, and nobody paid by mistake.
- **Gateways** went on serving about 8 people a second. The checker is not told of the limit, so it counts lookups that they delayed or refused as violations of P1.
- **P5** was violated only with the relays held back. The likely cause is that a relay which gets no processor is silent, so it is replaced, while the checker believes it well.
  The relays of a test share a process, and real ones do not. We did not trace that one relay's pings.
- **No run** violated P2, P3 or P4, or raised the share of relays known.
- **Waiting is dear.** In the worst runs clients used four times their usual processor time, and gateways eight times. On one machine that keeps everyone short.

## The portal's loop
A busy portal reads answers late, so it suspects sound relays. Its controls are late too, so each round grows from 15 handshakes to 63 or more, and keeps it busy.
Meanwhile the admission gate started one client's handshake for each pass through Go's run queue, and a pass took longer than a handshake may wait.
So one client a second got in, beside 45 checks. Those refused complained, which had more relays pinged.

## Options
Each portal had 0.11 core, scaled by its machine's measured speed to 0.13 to 0.15. That did not even them out, so compare within a column.
A cell is the people served from 10 to 60 s (about 1,050 at best), and the mistaken moves. All but the first row have change L.

| | machine A | B | C | D | E |
|---|---|---|---|---|---|
| before | 315, 303 | 51, 572 (void) | 589, 235 | | |
| K | 215, 565 | | | | |
| D | | | 633, 265 | | |
| G K | | 270, 129 | | | 826, 32 |
| G B | | | | 96, 283 (void) | |
| G B S | | | 1,039, 0 | 756, 59 | |
| G R | | 343, 272 | | | |
| G R S | | | | | 1,058, 0 |
| G D | 1,054, 0 | | | 655, 92 | 726, 293 |
| G D R S | | 1,047, 0 | | | |
| **G D R** | | **1,054, 0** | **1,043, 0** | **858, 192** | |

- **G:** the gate starts a job for every 5 ms that it has waited, up to 16. At present it starts one, however long it has waited.
- **D:** a portal that was lately late for its own step adds no controls to a round.
- **R:** the monitor rests four times as long as it waited for a processor, up to 0.5 s.
- **L:** a client does not ask the replicas after the council has said that its relay lives. They have nothing else to give.
- Not committed: **K** skips a late step, **S** skips only its failure detector, and **B** rests 0.5 s after one. With K or S a portal that is always late would never find a relay gone, nor say that it has stalled.

As measured above, R counted every wait, and the wave with no limit seemed slower: p99 3.96, 4.23 and 4.82 s, against 3.57 and 3.79. So the first 50 ms no longer count. A sixth machine then gave 1,049 and 0.
Last, G was confined to the portal, and that form was run only with no limit. These are the p99 of those online, in a 25 s run on six cores of a shared machine:

| | runs, in order |
|---|---|
| before | 3.86, 3.67, 3.77, 3.66, 3.85, 3.82, 3.63, 3.76 |
| R's 50 ms, G for all servers | 4.17, 4.00, 3.93 |
| G for the portal only | 4.13, 4.38, 4.14, 3.68, 3.81, 3.70, 3.75, 3.89, 4.09, 3.71 |

One more pair is left out, because another test took its cores and both runs collapsed.
The cause is not known. In the slow runs successors registered as early as ever, and the time was lost between that and the clients' having the council's answer.
No change touches that leg, and R never acted in the two runs whose logs we read. Some slow runs had tests running on other cores. Pairs of runs on a quiet machine would settle it.

**The price of D.** Someone who keeps a portal busy, and also runs over a third of its relays, can delay its decisions for as long as that lasts. Clients then leave dead relays at their deadline, for a voucher.

## Wrong guesses
- That the fault was the test's alone. It was the test's and the portal's.
- That a gate for the portal's own handshakes would be the cure. At 0.12 core it served about 335 people, and pings and reports took the time that it freed. A wait of 1 s for clients' handshakes, in place of 0.2 s, did not help either.
- That mending the portal would save a machine that is full. With 3,000 online on 8 cores, 48% connected before and 41% after. Both runs were already overloaded at time zero, and 1% of asks began over 16 s late.

## Left
- A client whose relay says "no room" for 40 s still pays to leave it, since a hostile relay can say the same. That accounts for the mistaken moves on machine D, by their times.
- A refusal cancels a client's other dials to that relay, though the portal may have admitted one.
- A complaint that the council is slow to answer goes to up to four gateways, and each member opens every copy. Not measured.
- Not tried: a portal of real size, with thousands of relays, or the flash crowd. No trial limits processors; unit tests cover G, D and L, and none covers R.
