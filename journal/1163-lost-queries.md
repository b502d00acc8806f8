# 1163: Bug 443: lost queries keep a person with a blocked relay

**Seen** by the outside check, in `TestAuditOverDNS`. With `--over-dns` and a tenth of queries lost, four blocks took 47 s, 88 s, over 108 s and over 124 s to leave. With no loss it takes 9 s. Nobody paid by mistake, and dead relays were replaced as usual.

**Cause.** A client pays only while its line is steady: no ping may be over two round trips and 600 ms late. A lost query is repeated after a second, so on a line of 100 ms it makes a ping 1.1 s late, and the evidence begins again.
By reading the code, each loss also halves the rate, as far as three queries a second, and pings then queue behind questions. Such a person has no lifeline, so they wait, at most until doubt ends after 5 minutes.

Nothing was built.

| option | what it needs first |
|---|---|
| Repeat a query after about a round trip, and let pings go ahead of the rest | A resolver's limit on rate looks like loss, and early repeats would feed it |
| Allow pings by DNS more lateness | An outage of a second would then hide among them. The simulation must show how many would pay by mistake |
