# What the tunnel and the relay keep

**Result.** With [the handover](295-a-session-outlives-a-move.md), and after these cuts, the tunnel, the trunk and what serves them are about 330 lines longer. The aim was a net cut, and it is missed.

| gone | what it bought | what that costs now |
|---|---|---|
| the portal's answer to a hello, doubts, and giving up early | nothing, once frames have offsets and the client has one search | a second dial if the portal has forgotten a session |
| retry hints in the handshake | nothing: they were three constants | |
| rarer idle pings at large portals | part of a portal's idle 0.059 cores at 2,500 relays | up to four times the pings; not measured. A lone death is found in half a minute, not 100 s |
| `Welcome`, beside `Decision` | about 100 bytes at each attachment | |
| hashes of clients' addresses, for a volunteer's hourly count | a count of people | it counts connections, so it is only an upper bound |

| kept | lines, roughly | why |
|---|---|---|
| counting a trunk's unread bytes | 120 | without it one hostile relay can make a portal hold a gigabyte |
| `credit`, and a trunk's spare window | 105 | without them a fast stream has half its speed, or less ([031](031-windows.md)) |
| a relay's holding off a busy portal | 30 | it keeps refusals from using up a portal ([210](210-one-gate.md)), and makes a retry after 250 ms safe |
| the time, on a stream of its own | 40 | in the handshake it would be less exact, and could not be renewed on a connection that lasts. Not built |

A patched yamux would replace the first two, but v5.1.0 is still its last release, so we would have to keep a copy of all of it. Counting a session's unread bytes as a
trunk's are would save about 30 lines, and leak a charge for each stream that yamux refuses by itself, as it does a browser's 257th.
