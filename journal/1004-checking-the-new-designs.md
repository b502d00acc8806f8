# 1004: An independent check of NAT, shifts, shares and the changed tests

It covers what followed 716a06f2. The new promises are D60 to D75 in [the list](../docs/promise-list.md).

## Findings

| found | by | now |
|---|---|---|
| A relay answered each call once, and a client sends the same call to each gateway. So one gateway could use it up and keep the receipt | reading | Fixed, e44945db |
| A portal's `Collect` named no gateway. One could replay it at the others, and do that to every client | reading | Fixed, e44945db |
| A portal that claimed to be empty was sent every relay that had it among its three: with three portals, all traffic | reading | Fixed, 6a3111ec |
| A gateway with an identity in a home knows who dials its relay behind NAT, and so their region | reading | In the threat model |
| **A line that loses UDP breaks `recovery`,** if its relay is behind NAT | `nat-lost-udp` | Open |
| One identity can use up a relay's holes, and make its neighbours pay | nat.md | Open |

**Limit 44 now covers a long outage of STUN.** The payment is a limit: within any bound, an outage looks like a lasting block. The wait of 5 minutes is not.
A client that hears the council and its lifeline, and none of three STUN servers, knows as much as one whose `udp` relay is silent, and that one leaves in seconds. Leaving as soon would let two STUN servers' outage make everyone pay, so it needs a design.

**Limit 324** holds as it is now worded. It costs the target for waves: see [1020](1020-every-block-is-outwaited.md).

## Live runs

One run each, mostly on three cores. Waits are for a relay, in the worst group.

| scenario | size | at | result | p99 |
|---|---|---|---|---|
| `blips` | whole | cd812e80 | clean; nobody paid | 3.8 s |
| `trapped` | a quarter | cd812e80 | clean | 8.4 s |
| `fake-relays` | half | cd812e80 | clean | 4.6 s |
| `online-under-faults` | two fifths | cd812e80 | clean | 16 s |
| `nat-lost-udp` | whole | cd812e80 | **`recovery`, 18 times** | over 75 s |
| `nat-short-lives` | whole | 948651bb | **`recovery`, once** | 65 s |
| `portals-cut` | a third of its nodes and asks | 948651bb | clean | 23 s |
| `newcomers-hostile-member`; `broken-answers-a-stranger` | whole | fd3ba13b | passed; caught | |
| `dead-portal-split` | whole | 92ba1824 | clean | 76 s |

**The wait of 65 s.** A relay ended its shift 35 s after a portal died, and the council said for a minute that a successor was due. The cause seems to be the new rule that waits for a silent portal's reserve (`awaitsReserve`): in one run at 92ba1824 without it, that person paid and had a relay in 10 s, and nothing was violated.
The rule saves a voucher, which outranks the wait. The checker has no such excuse, and was left as it is.

**Five runs were void,** for lack of processors: a quarter of `cheap-attacks`, which was not tried again; first tries of `blips` and `online-under-faults`; and two of `nat-short-lives` with twice the people.
Four of them broke P1's 30 s and `recovery`, and none broke P2 to P8. In the fifth, a portal's pause of 8 s reset a download.

## Seating

The model at a tenth of the size, one seed, at 716a06f2 and cd812e80. Later changes to seating were only read.

| | before | after |
|---|---|---|
| known at the peak: `enumeration`; `6-knock-out`; `follow` | 11.7%; 23.5%; 39.7% | 11.7%; 23.5%; 38.4% |
| served at worst: `hostile-relays`; `fakes-many-networks` | 91.4%; 94.8% | 91.4%; 95.0% |

Fakes that claim to be part-time leave 95.1% served. With nine honest relays in ten behind NAT, fakes leave 98.4% served, and 92.2% of those who cannot punch.
Two results of others are at or over two points: knocking out shifts ([1060](1060-a-shift-for-a-part-time-relay.md)), and a sleeper whose fakes make churn seem high, which was not run but would gain about 3.5.

## Strictness

| change | verdict |
|---|---|
| The checker's links, replays at sites and `Begins`; the broken builds; outsider | As strict, or stricter. No older scenario or term changed |
| A run on many machines ends at a meeting | As strict: each first waits for its own last ask |
| The client's tests on the fake clock | No assertion changed. Four faults planted together failed eight tests, some for each: no bound on doubt, no doubts of the time, no waiting for a charger, and gateways not told of a new network |
| The simulation's planted flaws | **Weaker.** The 5 s wait hid a flaw in the rule for blips, so that flaw was planted with the wait removed. A real one would have passed. The same worlds now run without the wait and with no other flaw |
| `former-relay.txt` | **Weaker:** it ended before the restarted client decided. It now runs on |
| Waits in the tests of blocks | Longer, since the promise changed. `TestAWaveIsLeftOnlyIfItLasts` allows 15 s where its forerunner allowed 5 |
| The phone's memory | **Weaker than its target:** it left out the program's pages after it failed. limits.md now lists the miss |
| Tunnel tests without a gate; restores that wait for a member; the old puzzle; `TestExitPolicy` | As strict for their promises. The old puzzle's test no longer shows that the client gets a home |

Varnia's NAT does not delay a portal's datagrams to a relay, and its relays' routers keep their ports. So live runs cannot show the first finding.
