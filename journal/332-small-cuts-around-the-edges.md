# Small cuts around the edges

**Result.** The aim was 600 lines from relays, nodes, gateways, carriers and commands. About 300 went: 170 by [330](330-a-replica-only-fetches.md) and [331](331-a-dial-is-one-flight.md), and these.

| was | is | lines | cost |
|---|---|---|---|
| port mapping remembered its method and the router's service | each renewal starts afresh, and a mapping removes itself | 66 | a search on the home's network each minute; the log does not name the method |
| a ranking of a relay's errors, and a network file that only tests gave it | `errors.Join`; the portal's rosters | 28 | |
| a parser for every argument of a Bridge line | `link=` alone | 18 | |
| two waits for the demo to be ready | one | 13 | |
| `Voucher.Verify`, which only tests called | | 11 | |

**Little is dead.** `deadcode ./cmd/hopscotch` finds three functions, of 110 lines: `seating.Found`, `state.Preset.State` and `sharedkey.Dealt`. They make test networks from private
fields, so moving them means exporting those, or a second copy of the snapshot's format. Nearly every option that no command sets is how the test country watches or cheats a real role.

**Not built,** with estimated savings.

| cut | saves | why not |
|---|---|---|
| UDP through a SOCKS proxy | 135 | a portal behind a proxy could not probe `udp` relays, and the test country's portals are behind one |
| libp2p's port mapper | 250 | not tried. It would have to keep our bounds: only the router is called, and its answers are limited |
| a file for each of a node's records, in place of its log | 80 | two syncs for each record, and none shared |
| a puzzle's memory of whole solutions, and not of parts | 50 | a stamp would buy eight large hashes, where it buys one ([139](139-every-hash-costs-a-search.md)) |
| the gateway's gate at `Accept` | 50 | it is where a crowd is refused most cheaply; only a big run could show that the other two gates suffice |
| the SOCKS proxy's accept loop as `listener.Serve` | 25 | when full, that closes the user's oldest connection, and at the end it closes where the proxy must reset |
| nodes that ask about every epoch, as gateways do | 15 | about 12 Mbit/s more from the council, at 10,000 nodes |
