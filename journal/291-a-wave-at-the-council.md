# A wave at the council

**Result.** 100,000 complaints in one second, half of them moves, are all answered in **13.4 s** by seven members of 8 cores (p50 about 6 s, p99 11.7). The target was 10 s, and is **missed**.
No answer was wrong. 0.5% were given a new home with no registration, and would have needed one more request.

**The benchmark.** `cd bench && go run . wave`. The members are the shipped binary, with 2,000,000 identities and 40,000 relays. The program plays 16 gateways, with the shipped forwarder, and 16 portals.
On nine machines, give each `-members A,...,G -at TIME`, and `-play "member I"` or `-play "load I of 2"`. One run each:

| build | the last answer | processor time of a member, over the run |
|---|---|---|
| batched signatures, no gossip in a crowd, blocks of 4 MB (one member's machine was busy) | 20.5 s, and 458 were repeated without end | about 105 s, on 4 cores of 8 |
| a starter for each processor (likewise) | 22.5 s | 120 s |
| requests may queue for 4 s (likewise) | 19.4 s | 107 s |
| a portal's word is taken under one lock | 14.1 s; 14.7 s in a second run, of which one half was read | 81 s |
| claims wait for room in the pool, and requests may queue for 8 s (2bc63f0) | 15.0 s | 80 s |
| the same, but they queue for the usual 0.1 s | 17.5 s | 91 s |
| a block's waiters do not queue for one lock (8fc2fc3) | **13.4 s** | 78 s |
| the same with `GOGC=300`, and twice the memory | 14.0 s | 80 s |
| the same, with only the 50,000 moves sent (41ac27a) | 16.9 s | 85 s |

The first row's repeats were probably homes without a registration, which later rows count apart. The code from before these changes was run only at an eighth of the size, on one machine, where it was no slower (15.5 s against 17.4).
So the first three changes rest on profiles, and not on a comparison.

**What changed.**
- A member checks only the complainant's signature until a claim needs the ledger. There it checks all seven as a batch: 200 µs, against about 400.
- Every member has the claim from the client, so in a crowd none passes it on. Before, each crossed the links up to 42 times, and was verified on the goroutine that also reads votes.
- The gate started one job at a time, and waking a processor is slow, so a third to a half of the cores idled. With a council of one, a starter for each took the wave from 17.5 s to 8.1 s. Every role has that gate.
- A member turned each request away three times on average, which cost a fifth of its time. Known callers may now queue for 8 s.
  **The price** is that under a lasting overload a refusal takes up to 8 s, and not 0.1 s, and that junk can hold about 330 MB. Floods were not measured again.

**Wrong guesses.** That cryptography was the bottleneck: it is about half of the time, and two locks and the gate mattered more. That the starters would help seven members at once: they first made it worse, probably since more complaints then stood in the way of the portals' reports.

**Should nodes or gateways give the answer?** A gateway must not learn the home, so it cannot. Nodes could give successors and the portal's word, at the price of another round trip for everyone who is blocked.
The last row is the most that this could spare the members, and it gained nothing: the moves are the work. It is even slower, perhaps because more moves wait at once and time out. Another run may have been starting on those machines.

**What is left.** A member serves about 170,000 requests for the 100,000. 17,000 are repeats after Alive, and 50,000 follow answers from too few members. The benchmark repeats those to all seven, where the shipped client would first ask only the rest.

**Not tried.** Delay between members, who were on one local network; real gateways and portals; grants for later epochs; timing the blocks; vouchers of three signatures; sealing a key's part without a second key exchange (7% of the time).
Still to be run: the last build three times, and `cheap-attacks`, `junk-spike` and `go run . overload` with the new gate.
