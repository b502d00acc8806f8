# 2711: Varnia on real machines

**Problem.** A run of the whole country in real time needs about 2,000 cores, and costs 34 core-hours for each minute that they are held. [2710](2710-where-the-time-goes.md)'s runs were the first of this harness on real machines. This is what they showed of it, and what was cut.

## Go's runtime

A twentieth of the country ran in real time, with 2,200 people on each of nine machines. Three had each setting. The figures are their means, in cores, over the 12 s after the wave.

| | clients | relays | nodes, which had one setting | clients in calm | each machine's p50, s |
|---|---|---|---|---|---|
| `GOGC=100`, as [before](2361-what-varnia-adds.md); four processors a process | 3.57 | 0.77 | 0.40 | 0.91 | 11.6, 13.6, 17.4 |
| **`GOGC=400`, with twice the claim** | **2.78** | **0.62** | 0.36 | 0.78 | 9.0, 9.1, 10.4 |
| that, in three times the processes, of one processor each | 3.18 | 0.85 | 0.38 | 1.26 | 10.1, 10.7, 11.4 |

So the lazier collector saves a fifth at the peak, or a seventh if the nodes' figures show the machines' speeds. It was given up to save memory, but in real time a machine has 14 MB for each person. It is now used wherever there are 3.

**The wrong guess** was the last row. The scheduler was 28% of the relays' profile, mostly in waking idle threads, and one processor a process has none to wake. But each process has its own copy of the plan to scan, and its own timers.

## Founding

Each founder now has three keys, since its spares are armed. By computation they would take the first machine 120 s of processor time, or 20 s on its eight cores, while all the others waited. Now every machine makes a share, and brings it to the meeting.
For 2,000,000 people, on a busy host, the keys took 26.5 s and the rest 7.3. What is left cannot be shared: seating them, 4 s to pack the council's 169 MB, and 6 s for a member to unpack and install it.
Keys made beforehand would have been 190 MB to carry to every machine.

Hosts also probe and order themselves now. By hand that took two more rounds of commands, and 20 s.

## Faults of the harness

- **Ports.** Those machines choose among 16,384 for outgoing connections, and all the servers of one dialled the same address of its proxy. Two portals and two gateways had 11,700 in the tenth, and the whole would have had over 20,000. Each listed server now has a port of its own there.
- **A border that heard late.** At time zero the censor's founders told of 4,700 relays, and each was sent to some 500 processes. On a full machine some had not heard 100 s later, and did not block. But those relays follow from the founding, so each process now works them out. What the censor learns later is still news.
- **Servers' quotas held in the warm-up,** which lets in more people a second than a wave does. They now begin at time zero.
- **One full machine held the other 65** for 90 s of the scenario, or 40 core-hours, until its people's patience ran out. `surge-short` now gives them 40 s.

## No probe finds the machine that will collapse

The spinning probe put the one that did at 0.81, in the middle. Hosts took 30 to 50% from about a fifth of the machines at any time, but only while they were partly idle: spinning, all had their eight cores.
So we tried a probe that sleeps and wakes. It told machines apart well, from 281 to 1,261 µs for a sleep of 200. But the worst then were not those that had been worst ten minutes before, so it was dropped.

What a host takes from a machine in calm is therefore mostly the time to wake a processor. In the twentieth, the machine that lost most had the shortest p90. The check at time zero counted it as lost power, and with the earlier costs it would have refused all nine.
It now leaves that out, and has these costs, at a speed of 1:

| ms that one person cut off adds | clients | relays | nodes | portals | members | gateways | lifelines |
|---|---|---|---|---|---|---|---|
| the tenth, at d667d37d and a speed of 0.76 | 78 | 16 | 10 | 17 | 8 | 10 | 7 |
| the twentieth, likewise, after the first of the next changes | 42 | under 3 | 10 | 4 | 5 | 5 | 6 |
| used, with the proxies shared out, seven members and the lazier collector | 30 | 3 | 7 | 6 | 6 | 5 | 5 |

## What stands in the way

**The machines are only just enough.** In the twentieth those of phones were up to 91% busy in the wave, with what their hosts took, and the slowest had a p50 of 17 s. The whole gives each as many people, and has twenty times as many chances of a slow one.
So its p99 will be partly that of a few machines, unless a client that is short of processors does less.

**A late processor looks like overload.** One of the twentieth's two portals said that it was overloaded while it used four of its eight cores. Movers were told three to six times that their new relay had no room, and facts were of no use until 12 s.

**Minutes.** Of the nine that a short run of the whole should hold its machines, three go on starting them and two and a half on the warm-up. Relays need 60 s to settle, and 400,000 arrivals cost more than the wave does.

**NAT.** `country.sh rehearse`, with 60% of relays behind NAT, was valid and clean in slow motion with all of the above. All 575 had traffic within 2 s, but only 80% a relay within 15, since a dead relay behind NAT is still replaced after 25 s.
A first try, on the same three busy cores but at a faster pace, was given up at time zero by its own check.
