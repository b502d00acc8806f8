# Clocks, links and floods across machines

`scenarios/junk-machines.toml` ran once with each build of `varnia`, on six virtual machines of four cores and the binary of 96af294.
One clock was set 300 ms ahead, and one 150 ms behind.

| | before | after |
|---|---|---|
| junk sent on time, of 455,000 | 50,657: void | 455,000 |
| false reports of P8 | 17 | 0, and 9 if the measured clocks are deleted from the same history |
| false reports of P1 | 1 | 0 |

**Clocks.** The first machine's echo of a link probe carries its time, which lies between the probe's leaving and the echo's return. That is a bound, not an
estimate, and a busy machine only widens it. The two clocks were measured at 297.6 to 300.5 ms and −153.0 to −151.0 ms (medians); the widest bound, under the
flood, was 12 ms. The checker takes the measurements on either side of an event. A fixed allowance was not built: it would excuse closes on one machine too.
Nor was moving every event to one clock: a planned fault is logged once, but happens by each victim's clock.

The report was of P8 alone, but the old build also blamed a lookup, on the fast machine, that began 113 ms "after" a write. So P1's order of writes and lookups allows for
the measurement too. The other rules do not, and a difference of over a second voids the run.
At first the width of a bound had no limit, so one slow measurement could excuse seconds. Over 300 ms now voids the run: a judgement, which leaves room for a round trip between continents.

**Links.** The limit is a tenth of the run's *time*. A share of machine time was the first idea, but the rule of a calm minute is off while any one server is out, so 1% of
many machines could turn it off for good. The tenth is a judgement, not a measurement. A third run, in which one machine was cut off for 15 s, logged 16.4 s and was void at 23%.
Faults that were made on purpose, and declared, do not count.

**Floods** come from the machines that have clients, in equal shares. The large ones would take processors from the servers that are being flooded. The price is that
every client shares an address with a flooder, so a gateway's turns by address no longer favour it. Before, the whole flood had one address of its own, which was too kind. The plan's total is logged, so a sender that dies is missed. The jammers still run on the first machine.

**A bad start** was printed once while the run went on, and then forgotten. It is now in the summary, both reports and the trials' table.
