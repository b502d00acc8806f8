# 1163: Bug 443: lost queries keep a person with a blocked relay

**Seen** by the outside check, in `TestAuditOverDNS`. With `--over-dns` and a tenth of queries lost, four blocks took 47 s, 88 s, over 108 s and over 124 s to leave. With no loss it takes 9 s. Nobody paid by mistake, and dead relays were replaced as usual.

**Cause.** A client pays only while its line is steady: no ping may be over two round trips and 600 ms late. A lost query is repeated after a second, so on a line of 100 ms it makes a ping 1.1 s late, and the evidence begins again.
By reading the code, each loss also halves the rate, as far as three queries a second, and pings then queue behind questions. Such a person has no lifeline, so they wait, at most until doubt ends after 5 minutes.

**Fix.** A query that is 300 ms overdue is sent once more, while the first stays open. A loss then costs no more time than one of TCP's, which the client's rule allows for. The rate is halved only if both are lost, as they are at a resolver's limit. Copies count towards the rate.

**Rejected.** Allowing pings by DNS more lateness: an outage of a second would hide among them, and cost a voucher.

**Cost.** Through a resolver that answers nothing, each try is two queries.

**Only narrowed.** In two runs of `TestAuditOverDNS`, the slower of two people then left four blocks in about 28, 35, 65 and 115 s. The slow ones were not traced. A ping that loses two queries is still too late, and each loss takes a place in the rate.

**Tests.** `TestALostQueryDoesNotMakeALineSeemUnsteady`, and the marked `TestTwoLostQueriesDoNotMakeALineSeemUnsteady`.
