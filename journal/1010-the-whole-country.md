# The whole country

**The questions, written before the runs.** A fortieth of the country fills 32 cores, so one machine can answer none of them.

1. Do the machines wait for each other on a real network, and how long does a large run spend outside its scenario? (three small machines)
2. Do the servers come up among 10,000 nodes, within their ports and open files? (a few dozen machines)
3. Does `scenarios/surge.toml`, whole and unchanged, keep its promises? Are 99% of those online on a relay within 15 s, 99.9% of the crowd connected, and at most 15% of relays known?
4. Since that run failed: do two fifths of it, four times the largest so far, keep the promises, and what decides the waits?
