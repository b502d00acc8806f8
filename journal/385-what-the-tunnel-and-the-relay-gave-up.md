# What the tunnel, the carriers and the relay gave up

**Result.** These packages went from about 8,430 lines to 7,980. The aim was 1,100 fewer, and it is missed. Another 835 lines, the portal's ends of the tunnel and of the
uplink, are now in packages that `hopscotch` does not link. That split added about 150 lines of package comments, imports and exported names.

| cut | lines | cost |
|---|---|---|
| Both work-rounds for yamux: repaying lost credit ([194](194-the-credit-that-yamux-forgets.md)), and an uplink's shared allowance for growing windows ([031](031-windows.md)). They are last in the parent of fe99b77 | 115 | **One download is 44% slower** on a fast line: below. An uplink gives a client 256 KiB a round trip at most, which by arithmetic is 7 to 14 Mbit/s for a relay 150 ms from its portal |
| BBR measures the rate once a round trip, and keeps no record of single packets. It has no drain mode, and starts each cycle at no random phase | 185 | None that we measured, but for a larger share of a short queue |
| Port mapping is by UPnP alone, through goupnp's own discovery, and asks only for the relay's own port number. So a relay never changes its identity to follow a mapping | 200 | A volunteer must act if the router has only NAT-PMP, or if a neighbour has the same port (one of 31,744). The log no longer tells of a second NAT. The search goes out on every interface, but only the router is called |
| A volunteer's hourly summary | 45 | `status` still has the month's bytes, and the metrics have clients and bytes |

## Measured

`go run ./border throughput`, with one run in place of three: Mbit/s through relay and portal at 150 ms. Plain TCP got 42 to 45.

| | `tcp` | `udp` | `web`, nginx | `web`, Caddy |
|---|---|---|---|---|
| no loss, before | 37.4 | 34.6 | 36.8 | 36.9 |
| after | 20.8 | 20.8 | 20.7 | 20.6 |
| 1% each way, before | 30.6 | 27.2 | 32.6 | 34.7 |
| after | 16.5 | 17.4 | 16.8 | 17.2 |

So the target of 0.8 of plain TCP is now missed, at 0.46. A window grows only after 128 KiB, so the wait for a first byte cannot change. A mended yamux would bring back the client's part.

`go run ./border rivals udp`: Mbit/s of the bare carrier, the range of two runs before and four after.

| | no loss | 1% each way | 5% | 3%, and a round trip that wanders |
|---|---|---|---|---|
| before | 42.0 to 42.1 | 39.7 to 40.8 | 34.9 to 37.1 | 36.4 to 36.7 |
| after | 41.6 to 42.3 | 40.0 to 41.7 | 36.7 to 38.1 | 35.1 to 38.7 |

`go run ./border fairness udp`: the percentage taken from one other download, with queues of 30, 150 and 600 ms. Median of three.

| | from CUBIC | from the kernel's BBR |
|---|---|---|
| before | 95, 52, 32 | 65, 42, 45 |
| after | 96, 54, 37 | 80, 40, 47 |

## Kept

None of these cuts was built. The savings are estimates.

| cut | saves | why not |
|---|---|---|
| QUIC's own congestion control | 200 | 1.5 Mbit/s at 1% loss ([152](152-quic-with-bbr.md)). A listener also needs our count of bytes in flight, to choose which flow to drop ([229](229-the-flow-that-hoards.md)) |
| counting an uplink's unread bytes | 120 | one hostile relay could make a portal hold a gigabyte |
| smux in place of yamux, for its bound on a whole session's buffers | 120 | once that bound is reached it stops reading, so a few stalled clients would stall their relay's uplink |
| a `udp` flow's allowance, or the measuring of the heap | 135 | each closes attacks that have tests ([225](225-measure-the-heap.md), 229) |
| evicting a listener's oldest pending peer, whatever its network | 45 | a flood from a few networks would keep out slow lines |
| a plain slice for the resumable stream's buffers | 40 | one unread byte could keep 2 MiB in memory, uncounted |
| a relay's holding off a busy portal, and both ends' patience after false alarms | 60 | they keep a crowd from making a slow portal slower |
| a relay's return to the last portal that knew it | 20 | with the council down, only that portal has its future grants |
