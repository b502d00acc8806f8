# The whole country

**The questions, written before the runs.** A fortieth of the country fills 32 cores, so one machine can answer neither.

1. A gateway among 10,000 nodes needs more than the 20,000 open files that it had in [1010](1010-the-whole-country.md). Do those machines allow what our systemd unit asks for, and does a lower priority work there? Two machines will tell.
2. Do 34 gateways, 46 portals and 12 lifelines start, and take in 40,000 relays within the warm-up? That has never happened. On two cores so many servers never finished starting, even with 40 relays.
3. Does `scenarios/surge.toml`, whole and unchanged, keep its promises? Are 99% of those online on a relay within 15 s, 99.9% of the crowd connected, and at most 15% of relays known?
   We expect to miss the 15 s: members of eight cores gave 2,300 moves a second, and about 90,000 people must move.
4. How many moves a second do seven members of eight cores hold since [1011](1011-work-that-nobody-awaits.md), when people hedge? The members alone need 56 cores.
