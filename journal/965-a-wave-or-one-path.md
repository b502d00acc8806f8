# 965: A wave, or one path?

**Problem.** With only its route to a `tcp` relay out for 3 s, a client paid after 1.8 s ([950](950-the-new-designs-on-real-processes.md#findings)). Its line worked, and the portal reached the relay, so the rule was met.
D18 says that a passing fault costs nothing, and Varnia takes 5 s as passing. But `wave` should have people on a relay in 4 s. No client can do both by what it sees alone.

**What else differs.** A fault hits one person, or one relay, or one provider. A censor's list hits everyone at many relays in the same second.

| option | a fault of one path | of one relay's route to the country | `wave` | what Sybils need to end the wait |
|---|---|---|---|---|
| as before | pays | all pay | quick | nothing |
| always wait 5 s | free | free | over 6 s | cannot |
| neighbours say the same | free | all pay | quick | one in the home |
| someone has paid to leave | free | free | over 6 s | one in the home, once |
| many relays are asked about | free, except in a wave | free | quick | one each in 1% of homes, and then it holds for everyone |
| **a neighbour says the same, and so do three people at each of many relays** | free | free | quick | three each in 1% of homes, and one in the victim's |

Only the first, second and last rows were run. The portal could also see that a relay's other sessions have stopped. But idle ones show nothing, and a hostile relay can stop them.

**Design.** The last failure that counts must begin 5 s and a round trip into the outage. That is one more term where the rule already spaced failures apart. The lifeline takes over at 3 s.
Once half its failures are in, a client says so in a question to all members. Each keeps the last three claims about a relay, in `council/wave`, and says whether there is a wave. If enough to include an honest one do, the term falls away. Nothing is written to the ledger.
Plain questions are not counted, since bad lines and dead relays cause them too. The claim goes out while the other failures are gathered, so it adds no time.

A claim counts towards a wave for a minute, and as a neighbour's for five. With a minute for both, a tenth of `surge` had a p99 of 7.3 s late in its crowd, against 4.5 s. That has not been measured again.

An independent check on real processes found two faults of 4.5 s, 3 s apart, added up. The simulation does the same if the old connection comes back between them, since the outage's start was then kept. `TestTwoPassingFaultsAreNotAddedUp` holds the fix.

**Sybils.** A wave never replaces evidence: the victim's own attempts must still fail. Sybils can end the wait only in a home that one of them is in, so only at a relay that they could have had blocked.
Placed at random, three in each of 1% of 30,000 homes takes about 13,000 identities, which by then know a third of those relays. Joining together they need as few as 900.

**What remains** is added to limit 324. A fault that outlasts any chosen wait is the same run as a block. So is one that comes during a wave, with a neighbour who has the same fault or lies.
That second case is a limit only if a wave must be left in under 5 s. It costs one voucher, and needs a fault of over 0.6 s at a round trip of 160 ms. Waiting 20 s while a lifeline works was not tried.

**Measured** in the simulation, at that round trip. A blocked `tcp` relay is replaced after 2.75 s in a wave (2.80 s before), and after 6.6 s otherwise.
In 500 random worlds, faults of up to 5 s cost nothing, though Sybils claimed a wave at every other relay and one member lied. The simulation's other promises now run in a wave, where the client is hastiest.
On real processes, faults of 2, 3 and 4.8 s cost six clients nothing, and a lasting one had all back within 6 s.
