# A relay has one connection to its portal

**Problem.** A client's carrier must go on from the relay to the portal without waiting for a handshake. After a refill a
whole home arrives at once. A portal holds thousands of relays, most of them idle.

**Options.** `cd bench && go run . carriers` has both; three runs on a quiet 32-core machine, at commit 3c2a4dd.

| | streams of one trunk | a TLS connection each, two kept warm |
|---|---|---|
| 20 clients at once, 40 ms apart: median first byte | 71 to 89 ms | 167 to 179 ms |
| one download, 40 ms apart | 96 to 97 Mbit/s | 142 to 143 Mbit/s |
| one download, loopback | 4.2 to 5.1 Gbit/s | 8.3 to 9.1 Gbit/s |
| sockets at the portal for an idle relay (counted) | 1 | 3, with the control connection |

**Choice.** The trunk. The crowd is the main job, and either is far faster than a client's link. It also makes any byte a
heartbeat. We did not measure its known cost, that a lost packet holds up all of a relay's clients.

**What it costs** (`go run . edge`, the same runs; shipped processes, resident size).

| | measured | target |
|---|---|---|
| one download on loopback, as a share of TLS with smux | 0.44 to 0.47 | 0.33 |
| portal, an idle session | 32 to 40 KiB | 150 KiB |
| relay, 100 idle clients | **40.2 to 41.1 MiB** | 40 MiB |
| relay, 100 clients downloading at loopback speed | **55 to 57 MiB** | 40 MiB |
| portal with 4,000 idle relays, after the sessions above | 562 to 598 MiB, 0.83 to 0.85 cores | |

22 MiB of the relay's figures are pages of the one binary. The portal's figure included a leak, since fixed: see the list of bugs.

Two later runs, on a busy machine, with that fixed and the relay collecting garbage sooner: the relay took 38.3 to 38.4 MiB with 100 idle
clients, and still **55 to 59 MiB** with all downloading; the portal took 35 to 64 KiB a session, and 326 to 334 MiB and 0.83 to 0.94 cores
with 4,000 relays. The trunk's windows have changed since the first table.

**Wrong guess.** We took heartbeats to be nearly free. At one ping every 0.6 s they are most of an idle portal's work. That is the
price of a relay leaving a silent portal in two seconds.
