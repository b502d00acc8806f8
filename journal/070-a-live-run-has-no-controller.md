# A live run has no controller

**Problem.** One scenario must run on one machine without root, and on a thousand with no agent that takes commands.

**Choice.** Everything that can follow from the seed does. Package `plan` turns the scenario into members, addresses,
churn and faults, so the state of any link at any time is a pure function that every process evaluates for itself. A relay
that dies silently is silent to its portal's proxy and to every client's border at the same instant, and nobody is told.

What the censor learns cannot be planned. It goes round as a list of addresses and the times they were learned, and each
border works out the blocks from that. Sending the blocks instead would smear a wave over the time that delivery takes,
just when a crowd is picking those who are cut off.

**What that costs.** `busiest` goes by founding clients, not by measured load. The other relays of a `blocking_wave` are
drawn from all relays, so their share is right only on average. Both keep machines in agreement without talking.

**Not built.**
- *Network namespaces and netem* would be real TCP under real loss, but need root. The border imitates TCP's timers above
  the socket instead. It has no slow start, which flatters nothing under ten segments, and a lookup is 3 to 4 KB.
- *Founding once and copying the result* was the first plan, on the guess that founding would be slow. 100,000 clients
  took 0.4 s and 500,000 took 1.7 s on 32 cores, and the whole country 60 s on one, so each machine founds for itself.

**Measured.** With `scenarios/brief/spike.toml` (500 nodes, 2,000 relays, 100,000 clients), time zero comes 30 s after the
command. Asks began within 13 ms of their time at the 99th percentile, at 280 a second, on 32 quiet cores.

**Wrong turns.**
- Packed relays each synced a status file. With 10,000 of them, 1,474 threads waited on the one disk that the nodes needed.
  Now only relays that a fault brings back have a disk.
- A run needs its cores. Three runs that shared the machine with other tests went from a p99 of 2 to 3 s to 10 s, a
  minute, and failure. In the last, with 10,000 relays, starved portals took healthy relays for dead, and the checker counted
  270 violations of P5 in a run that it also declared void. The same scenario on a quieter machine had a p99 of 2.97 s and none.
  So a portal's verdict is only as good as its supply of processor time.
