# Rehearsing the surge

**The questions, each written before its run.** One machine cannot answer them: a fortieth fills 32 cores, and a four-hundredth overfilled three.

1. Does a tenth of `surge` keep its promises, with 99% of the 12,000 who are cut off back on a relay within 15 s? What does each role use at the peak?
2. Do the promises hold at that size when machines really lose power, and a site is cut off, at the peak?
3. Is the target met once gateways and clients have room (run 4)? And is it met on 25 machines beside the council's, so that the whole country would fit about 250 (run 5)?
4. Does run 4's tail go when the relays' machines have room too (run 6)?

## The runs

Each is `scenarios/surge-tenth.toml`, once, on virtual machines of up to eight cores (AMD EPYC), 2 to 3 ms apart. Their traffic went through tunnels, which took a tenth to a quarter of a busy machine.
Their hosts were shared: at any time some machines were two or three times as slow as the rest, and not always the same ones.

| run | code | machines; cores | faults beyond the scenario's | verdict | online p50; p99 | crowd connected | relays known | mistaken moves |
|---|---|---|---|---|---|---|---|---|
| 1 | f36988e3 | 40; 276 | none | valid and clean | 9.2 s; 18.2 s | 100% | 12.8% | 0 |
| 2 | 8f856b61 | 44; 292 | below | **void**, with violations | 14.0 s; 49.4 s | 100% | 16.0% | 803 |
| 3 | f26683ea | 44; 292 | the same | valid and clean | 13.1 s; 49.5 s | 100% | 14.2% | 6 |
| 4 | f0dba49d | 50; 368 | none | valid and clean | 6.4 s; 21.2 s | 100% | 12.8% | 16 |
| 5 | f0dba49d | 33; 232 | none | valid and clean | 12.1 s; 32.9 s | 100% | 12.7% | 0 |
| 6 | 60df70a0 | 56; 416 | none | valid and clean | 5.9 s; **11.1 s** | 100% | 12.8% | 0 |

Each run also had seven members and the censor on machines of four cores. The rest had eight cores each, unless the table says otherwise.

| machines for | run 1 | run 2 | run 3 | run 4 | run 5 | run 6 |
|---|---|---|---|---|---|---|
| gateways | 3 | 3 | 3 | 5 | 4 | 5 |
| portals | 6 | 6 | 6 | 6 | 4 | 6 |
| lifelines | 3, of four | 3, of four | 3, of four | 3 | 2 | 3 |
| relays and nodes | 8 | 8, of six | 10, eight of them of six | 8 | 15 | 14 |
| clients | 12 | 16 | 14 | 20 | the same 15, at a lower priority | 20 |

The faults: at 61 s, a second after the wave, one member, one portal of six and one machine of relays and nodes were cut off for 31 s.
Within five seconds three more machines lost power, for 11 to 15 s: a portal's, one of relays and nodes, and that of the member which the scenario restarts.

**Run 1** was held up by the clients' twelve machines, which were full for ten seconds: about 80 ms for each person cut off. The slowest people had moved to a relay that was blocked too, and each further move took 4 to 5 s.

**Run 2** was begun 25 s late, so each six-core machine started its 500 relays at once. Three of the eight then stayed full for about two minutes, and 502 relays were not ready at time zero.
The checker counted 10 violations of P1, 612 of P5 and 2,713 of `recovery`. Those that it showed were all in the warm-up; the rest were not traced one by one.
It was repeated as run 3 after Varnia was changed, with the same scenario and faults, and with two more machines for relays and two fewer for clients.

**Run 3.** People whose portal was cut off waited about 10 s beyond the 31. All three gateways were full for 13 s. One machine of clients was slow throughout, and its median was 45 s against the others' 11 to 15 s.
So one slow machine in fourteen decides the p99. 191 people paid to leave relays that were down for 12 or 31 s.

**Run 4** had a p90 of about 9 s, but 331 people waited over 15 s, and 298 of them ended at two `udp` relays on the slowest machine. Seating sends 300 to 380 movers to a fresh relay within a few seconds.
That machine dropped 97,000 datagrams at full socket buffers, and the 16 mistaken moves all left those two relays. A `tcp` relay there took 275 movers with no trouble.
Our guess, not proven: the `udp` listener yields after every 32 datagrams, which in a full process turns its buffer into a queue of seconds. Packing makes that worse, but a volunteer with one core might do the same.

**Run 5** answers no: the whole country does not fit 250 such machines within the target. Nothing went wrong but the waits, and the portals. With 10,000 people connecting in 40 s, each said that it was overloaded,
and they ended about 1,500 downloads' sessions to make room. That was probably their limit on sockets, half of the machines' 20,000 open files.

**Run 6** met the targets, and is the only one that did. It differs from run 4 by six more machines for relays, and by thirteen commits. The longest wait was 16.2 s. One run does not show that run 4's tail is gone for good.
Ten times its machines would be about 3,900 cores. The council would then be the limit: a tenth already took members of four cores to 3.7, for about four seconds.

**Not done.** The whole country. Repeats of run 6. The real faults on its machines and its code. Relays of the `tls` carrier, which is now the usual one: here half were `tcp`, and half `udp`.

## What Varnia needed

| found | by | change |
|---|---|---|
| One web server would have held 40,000 downloads | reading | each proxy is the web server |
| Online people would have taken 27 minutes to connect | reading | the pace is by machine and by portal |
| With a long warm-up on many machines, relays came after the portal's minute for founders | reading | they come between 10 and 40 s |
| A machine of relays could not fail without taking its clients' asks out of the count | reading | `--inland` |
| A rejoining machine founded its nodes again, so a loss of power emptied their disks and marked them as new | reading | it leaves them alone |
| Nothing brought the histories together: 230 MB at a tenth, or 31 compressed | reading | `varnia gather` |
| A late start began every relay at once | run 2 | a machine over 15 s late refuses to start |
| A rejoined machine dated a failed link from time zero, which excused a sound minute | run 2 | it is dated from its first probe |
| A machine that lost power was excused for the whole of another's partition | run 3 | a link is laid to the end that was cut. Run 3 is still clean |
| In a collapse, the checker would look at 10,000 nodes for each second of each long wait | reading | once for each period between faults. Run 2's report is unchanged |

**At full size,** founding took 15 to 24 s on four cores and 0.7 GB, and each of Varnia's processes then held 110 to 130 MB. The checker took 23 s and 0.9 GiB for a tenth on three cores,
and 119 s and 4.7 GiB with the clients' histories repeated ten times.
