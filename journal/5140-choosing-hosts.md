# 5140: choosing hosts before time zero

**Problem.** No run of the whole country has been valid. Two or three rented hosts in a hundred turn bad, lose their links, and void it ([3341](3341-the-country-again.md)). A probe that spins does not find them.

## The rule, written before any run

1. All hosts are probed at the same moment, just before the world is founded. Each spins for 3 s, which gives its power. It then does 20 s of work that sleeps and wakes, on about half of its processors.
   Its worth is that power, less the share of its processors that its host or other programs took during the 20 s.
2. The best of the first three hosts has the censor, and gathers the record. The rest are ranked by worth, and the last are spares, which run nothing: 12 of 256, or 2 of 23.
3. In that order come seven members, with a host each; 44 portals, with a host each; and 40 gateways and 30 lifelines, two to a host. Those are the sizes in the operator's guide, but for four more portals, whose hosts also run Varnia's proxy. No server yields to another.
4. The other hosts share all 2,000,000 people, 40,000 relays and 10,000 nodes by their worth, as before.
5. At time zero, a minute before the wave, the roll call gives the start up if a host has a relay that is not ready, too few of its people connected, over a twentieth of them on a lifeline, too little memory, or a calm that takes 85% of its processors.
   A second start then probes again, and takes those hosts as its first spares. It goes on whatever its roll call says. There is no third.
6. No host is left out after time zero, and no start is judged by its wave. The scenario and the checker are unchanged.

The roll call no longer refuses a host by its estimate of the wave, which is good only to a third, and made every large run need `--overfull`. That hid the complaints that matter.

## The questions, each written before its run

1. Does the rule leave out a host that is made bad on purpose, and is a fifteenth valid with this layout? One machine has neither tunnels nor hosts that take its processors.
   We expect both. The code is that before the speed work, whose new rules for paying have never met late timers on real machines, so we expect under 90% with a relay in 15 s.
2. Which form of the council is quickest on seven sound machines, with 85,000 moves in 2 s and one member killed? On one machine the members and the generators take each other's processors.
3. Is a fifteenth still valid and clean with the speed changes, and what is left of the miss? We expect 96% in 15 s, with only second rounds later. Does it help a server's host to have touched its memory before?

## The first rehearsal

It was a fifteenth of `surge-short` at 8d042435, on 23 hosts, for 24 core-hours. One host had a program that took three fifths of each processor, at the highest priority.
That host was left out, and so was one whose own host took a third of it. **The run was valid and clean.** All had traffic within 8 s, and 82.8% a relay within 15. It showed three faults of the harness.

- **A first start was given up,** before founding, by a second copy of the estimate of the wave: two hosts had a power of 5.2 and 5.3, and were thought to need 5.4. That is now only a warning. The start that followed had `--overfull`.
- **The first probe hardly slept.** It used Go's timers, which wake all sleepers together once a millisecond, so a host had 2,000 to 10,000 interrupts a second where the run has 35,000. It now sleeps in the kernel, and makes 60,000. Both forms were tried on the same hosts:

  | percent that its host took | of the five that lost over 20 in some 15 s of the run | of the other sixteen |
  |---|---|---|
  | in the first probe, just before the run | 10; 2; 3; 0; 0 | 0 to 8 |
  | in the second, twice, just after it | 22 and 18; 24 and 31; 5 and 6; 3 and 1; 10 and 12 | 0 to 6 for twelve, and up to 12, 19, 28 and 33 for the rest |

  So it sees far more of what a run loses, and it misses some: what a host takes changes within a minute.
- **A dead relay's kernel lives on,** since Varnia imitates a death above the sockets. With no imitated delay between them, a portal takes its acknowledgements for a starved machine's, and waits 45 s. That befell one death of 192, and seven people. On several machines a relay is now at least 10 ms from everyone.

Each process of about 700 phones also collected its garbage about once in the wave, by its profile, which stalls them all together. A real phone's heap is a thousandth of that. On several machines those processes, and the relays', now collect 15 to 25 s before the first wave. That spares them about 7% of their work in it, and its gain was not measured alone.

## A second reading

A model that wrote none of this read the changes, and tried the ranking and the layout at full size. It confirmed that the people, the wave, the faults, the seed and the checker are the same, and that nothing can drop a host after time zero. From its list, before the whole run:

- The collection was moved from 3 to 9 s before the wave, since a relay that it stalled would still have been saying so when it died.
- A start that is given up now gathers its record. Many open files no longer give one up. A disk with under 1 GiB free does, which rule 5 forgot.
- **What flatters a result.** The 10 ms and the collection both help, and the second knows when the wave comes. A gateway or lifeline can borrow its neighbour's four cores, and has far more memory than the guide asks for, so it collects less often.
  Servers have more hosts than in 3341, so part of any gain over that run is not the code's.

A start that was then given up on one machine showed a fault in gathering. One host sent its record while the first's proxy still had the port, and took that proxy's refusal for a receipt. The first then waited three minutes for it. A sender now checks the byte.

## The second rehearsal

It had the same layout, on 23 other hosts, for 16 core-hours, with the speed changes as they stood halfway, and no `--overfull`. **It was valid and clean.** 98.7% had traffic within 8 s, and 87.3% a relay within 15.
These hosts were faster and far more disturbed: the probe found a tenth or more taken from 15 of them, and the two spares had lost 58%.

- **One host made nearly all of the miss.** It had lost 22% in the probe, and so had a full share of people. In the wave it lost 49%, was full for 8 s, and its people took 22 s at the median. Another had lost 44% in the probe, and lost 4% in the wave. So a probe that is four minutes old ranks hosts only roughly.
- **Lifelines decide the 8 s.** One cost 8.5 ms a person, and a gateway 9.7, with the crowd's share. The guide's lifeline for 4,000 people on four cores would need 8.5 s for that alone.
- **Touching memory beforehand cannot help.** A first touch costs these hosts 3 to 4 s a GiB, against 0.3 to 0.5 for a second, and a gateway or lifeline grows by about 0.8 GiB in the wave. But pages that were freed were taken back within 30 to 150 s. The harness leaves that cost in.

**So the rule's numbers changed, before the whole run.** It has 42 portals, 44 gateways and 44 lifelines, and 10 spares. Gateways and lifelines then have 44 hosts, and people 152, which is fifteen times the rehearsals. That is a tenth more gateways and half again as many lifelines as the guide had asked for.

4. Is all of `surge` now valid, and does it meet its targets? Nothing smaller fills the council, or has so many chances of a bad host.
   We expect it to be valid by about even odds, with no wrong payment, 95% with traffic in 8 s, and 80% with a relay in 15. Starved hosts of phones should be most of the miss, and second rounds the rest.

[5144](5144-the-country-on-revision-5.md) has the run. It was void, by a host that no probe could have found. The 10 ms were not enough there, and have been replaced.
