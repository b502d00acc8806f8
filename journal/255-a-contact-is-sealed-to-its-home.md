# A contact is sealed to its home

**Result.** A client opens whatever its relay has saved, with every member of the council down. A registration is 30% smaller, and a
re-hop costs the client 3 ms more.

**Problem.** Each member kept its own key for a home. A client held the keys of the members that had answered it, and a relay sealed shares
to those that had endorsed its grant. Both were thresholds, but not the same one. The client's remedy was to check in, which took a threshold too.

| test | before | now |
|---|---|---|
| `outsider`'s `keys`: the real client finds its home's successor while no threshold is up. Four members, and seven | 0 of 34 lookups, against its neighbour's 34 | 35 of 35 |
| `keys-alone`: the same with every member down | 0 of 34 | 35 of 35 |
| `e2e`: a client misses two changes of members and a successor, and returns to no council | never connects | connects |

| option | why not |
|---|---|
| Fetch a missing key from any member that is up | It needs that very member, and P1 needs none. Not built |
| Keep members' public keys for homes in the state, and seal to all n | n keys for every home, on the ledger before its first grant. A member that is down has given none, and a client that misses changes of members still falls short. Not built |
| **Identity-based encryption under the council's shared key** (kyber's `encrypt/ibe`) | chosen |

The grant names the home and the council's key, so a threshold certifies both. The home's key is the council's signature of that name.

**Lies.** Members send the public polynomial, once for all of them, in the enclosure. The client combines t parts and checks the whole, in one round
trip. Only if that fails does it check each part, and ask the other members. Trying subsets would need no polynomial, but sixteen members have 4,368.
A second round now waits for as many answers as were false, and lingers 250 ms: before, a quick liar could end it too.
Members no longer sign the home. Nobody was ever shown those signatures, and a reply is already authenticated.

**Cost,** with seven members, on one core. The client's row is `BenchmarkNewHome`.

| | before | now |
|---|---|---|
| a registration | 1,691 B | 1,177 B |
| the answers to a Check: a new home; a successor | 3,695; 2,386 B | 3,326; 1,872 B |
| a client takes five answers and opens the contact | 0.93 ms | 3.9 ms |
| a member makes and seals its part | 0.07 ms | 0.05 ms; 0.28 for a home's first |
| a relay seals, once for a seat in an epoch | 0.32 ms | 1.6 ms |

`brief/rush` with 10,000 clients, 200 relays and 21 nodes, at 10 asks a second for 90 s, ran three times each in turn, on three cores of a busy machine.

| | before | now |
|---|---|---|
| p50 | 1.09 to 1.10 s | 1.10 to 1.11 s |
| p99 | 1.87, 2.01 and 2.38 s | 1.76, 1.86 and 2.79 s |
| p99 without the first 10 s | 1.36 to 1.39 s | 1.39 to 1.40 s |
| a lookup, at the median | 4,389 B | 3,183 B |

The slowest 1% all asked in the wave's first seconds, so the second row is mostly noise. At 33 asks a second the cores were full, and
the p99 was 7.5 and 2.5 s before, and 4.3 s now. `flash-crowd` itself was not run for this change alone.

**What is worse.** The council's key never changes. So a threshold of any one past council, with their keys and a copy of its state, can make the key of
any home whose registration they see. Before, replacing members ended that.

**What is no better.** The home's name is in the clear, so a node can link its regions across epochs. The members' sealing keys for the home did the same.
