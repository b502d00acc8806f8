# The new designs, checked independently on real processes

Moving, the lifeline, eight replicas, the held time, named eras and the ledger's migration were merged within hours of each other. The trials of clocks and restores had not run on the result.
The question was whether anyone gets a wrong answer, pays needlessly, is trapped, or loses a download.

## Varnia's trials

Each ran once, on four cores. From `clocks` on they shared those with one of the schedules below. All seven passed, and none was void. A first start of `clocks`, and `random-32428757`, were stopped within seconds to make room, and were not judged.

| commit | trials |
|---|---|
| c363ec8f | `council-cut` |
| b3f9c42a | `clocks`, `false-time`, `restore-wrong-clocks`, and the fresh `random-104202416` and `random-150815237` |
| 33fb8b36 | `two-clocks` |

## Schedules on the shipped commands

These used `hopscotchd demo` or `standalone` in a network namespace, with signals and `nft` for faults. Settings were the defaults, but for cheap puzzles and leave to reach a local site.
Four to twelve `hopscotch connect` processes each held a stream whose every byte was compared: one or two downloaded 500 KB/s, and the rest echoed 8 KB/s. Wallets and status were read each second. Round trips were those of loopback. Each fault was tried once on a carrier, at one of those three commits.

| network | fault | what clients got |
|---|---|---|
| one server, one relay | the service restarts; every role crashes; the relay crashes, stops or pauses for 2 to 20 s; the portal pauses | Nobody paid. Without the relay, streams stood still for at most 4.2 s |
| the same | the relay is blocked for 88 s, while the lifeline and then the portal crash | Nobody paid, and all returned to the relay. Finding 2 |
| demo | three are blocked with the council dead; the lifeline crashes and restarts | No stream broke. Each paid once, 7 to 14 s after the council's return. The last was on a full line of 1 Mbit/s |
| demo | the client, the council or both portals crash about a second into a block | Each paid once, after 2.5, 6 and 19 s |
| demo | a relay and one portal die, after six of the eight have paid to leave that home | The lifeline carried the seventh. The relay was said to be gone after 36 s, and the client paid for a vacancy after 46 s. That is the rule for a retired home; the ledger was not read to confirm that it was one |
| demo | the line is out for 10 s; both portals pause for 10 s; the relay pauses for 4 s | Nobody paid, and no stream broke. The paused relay got a successor in 2 s |
| demo, `tcp` and `udp` | a quarter of packets lost each way; a flapping line; all ingresses shut for 40 s; a relay dies while the portals lack the council | Nobody paid, and no stream broke |
| demo, `tcp` | a relay dies while half of the council is paused; a block with the lifeline paused; a client is paused through a block | A successor after 18 s; a move after 2 s; no payment |
| demo | with relay and council dead, each portal and then the lifeline lose power; then portals, gateways, lifeline and a client restart | Offline for at most 17 s. A free successor came 14 s after the council's return |
| 2c2c532b's demo | all is killed while newcomers join, and upgraded; three members crash three times as they start; the fourth comes late and is then needed | All ten kept the identities that they had. Newcomers joined, and a dead relay was replaced in 2 s |

Two schedules were void in part, through the script's fault. One blocked only the successor, so its clients went back to the relay before. It was run again without that step.
The `udp` one stopped before its last three faults, because it assumed a successor. None had come 22 s after the portals were let through to the council again, where `tcp` had taken 14 s. When it would have come is not known.

## Verdicts

| promise | checks in the trials | verdict |
|---|---|---|
| P1 | 10,239 | Held; 24 `apart`, all in `false-time` |
| P2, P3, P4 | 11,361; 3,110; 11,736 | Held |
| P5, P6, P7 | 1,771; 2,132; 8,930 | Held |
| P8 | 2,837 | Held; 42 `apart` |
| `identities` | 374 | Held; 12 `apart`, after the restore |
| `recovery` | 16,201 | Held |
| the minute | | Broken by finding 3, and held once that was fixed |
| a passing fault costs no voucher (D18) | none of 101 moves was mistaken | Broken by finding 4 |
| the lifeline resumes a session with the council down (D58) | | Held |
| a stream is whole, or its program is told | | Held. No byte was wrong. Streams broke only with their own portal or client, and always by a reset |

## Findings

1. **A config file lost the colon that begins a value.** `listen :4433` was refused, though 2c2c532b takes it. Fixed in ba03f7cd, and tried again.
2. **The status blames servers that are well.** If a network's only relay is blocked, it says that "the servers that hand out relays are busy or down". If that relay is dead or paused, it says that "the servers behind the relays are down", while the lifeline carries traffic through that portal. Not fixed.
3. **With its relay and its gateways blocked, a client took over a minute to move,** though the lifeline worked: 65, 65 and 83 s on `tcp`, and 22, 22 and 69 s on `udp`. One had not moved after 100 s in which servers also restarted. The lifeline's bytes did not count as a sign that the line works, so dials came too slowly to make evidence.
   After 1b62e1d2, `tcp` took 7, 7 and 35 s. The slowest is the one that downloads, and its status still says "nothing has answered yet" at times.
4. **A short fault of one path costs a voucher.** With only its route to a `tcp` relay out for 3 s, a client was on another relay after 1.8 s, and had paid. On `udp` it had not. That follows the protocol, and is the price of leaving a real block quickly. Not fixed.

## Not tried

The bound of 5 minutes on doubt; a council that is held, and `confirm-time`; the lifeline's allowances; streams that give way, which were only read; seven members; the other trials. The schedules were one-off scripts, and are not in the repository.
