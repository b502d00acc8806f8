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
