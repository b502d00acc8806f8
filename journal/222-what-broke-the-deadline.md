# What broke the deadline

**Result.** Five attacks on real processes beat the rules of [220](220-one-deadline.md). Each is mended by a change to one rule.
[The minute](../docs/promises.md#the-minute) lists what remains. The figures for "before" are the attacker's. Those for "now" are one run each, unless they say otherwise.

| attack | before | now |
|---|---|---|
| one identity fills a sound relay's uplink of 300 kbit/s, and complains | a successor for nothing in 5 runs of 5 | none in 4 runs of 90 s |
| a relay passes handshakes, carries nothing, and alternates portals | no page in 175 s | 16 s |
| a relay allows 1,500 bytes a connection, or 500 a second | 122 s | 44 s, 43 s |
| a fourth bad relay in a row | 120 s | about 40 s |
| a relay says "full", and the move buys the same home again | 80 s | 40 s |
| a thief keeps a removed operator's portals running | in use nine epochs later | left 8 s after the removal, with epochs of 20 s |

In `trapped.toml` everyone connects, with a p99 of 3.7 s. In `frozen-lines-small` nobody learns over two relays.

**A deaf relay is alive, not gone.** A portal cannot tell one that ignores pings from one whose answers are stuck behind a client's traffic, and any
limit on that delay can be outrun by more load. "Gone" earns a successor for nothing, and "alive" costs a voucher, so the doubt goes to "alive".
It is then like any relay that swallows traffic: probes take it out of the reserve, and departures retire it. Its users left in 2 to 5 s.

**A portal's own absence strands no relay.** `portals-stall` failed with 3 re-hops, all 2 s after the portals woke. A portal counted its own pause towards the 20 s after which
a relay without a trunk is called alive. Only time in touch with the council counts now.

**Changing portals excuses only the first 15 s** of a run of short connections. Dropping the excuse altogether is simpler, but a portal that restarts three
times in quick succession would then cost each of its users a voucher, which `TestRestartingPortalsAreNoBlock` forbids.

**The first wait is 40 s,** both on a relay that freezes and after three moves that led to nothing. The later ones are as they were. So a filtered
line reaches its fifth relay 80 s sooner, and a frozen one its second.

**The deadline's move names the identity that it leaves,** since a newcomer may be given any open home. The price is that it counts against the relay, unless
its portal is silent. So a sound relay that stays full for 40 s is suspected, as one whose port is flooded always was. A Sybil gains nothing: it could always name itself.

**A removed operator's relays are not dialled.** They stay in the race, so the complaint names them, and the council's "unheard" moves the client at once.
An operator that no roster has listed is not refused, since the client's roster may only be old. Not tried: a thief who keeps the new roster from
the client by tampering with its requests inside the tunnel.
