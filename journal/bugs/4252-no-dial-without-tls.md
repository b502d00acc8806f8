# 4252: No dial without TLS, unless the user agrees (also 2442, 4377, 3523, 3610 and 2445)

**Found by** a model that tested the border, on real processes. 2442 and 4377 were admitted in the journal.

**How it showed.** A small network's one machine restarted. After 22 s its people dialled their relays by the plain way, which shows a watching border the relay and marks them. So did an outage behind a proxy (2442), and a border could bring it on by cutting handshakes for some seconds (4377).

**Cause.** The client guessed from silence that its border stops TLS. The guess had been mended in [2281](../2281-a-second-way-to-the-same-relay.md) and [3371](../3371-a-bad-line-is-no-reason-to-drop-tls.md), but no guess can be right: a border that pretends looks the same in every run.

**Fix.** The plain way needs the user's agreement, as DNS does. The runs of answers, the signs of loss and the rules for proxies are deleted. What is left only says whether the way might help, and serves both the offer and those who have agreed.
With no guess to guard, it also works behind a proxy with the council down (3523), on a lossy line (3610), and for a private relay (2445).

Without agreement the person pays, so the move must bring another look at once. Before, a relay that had worked and was then filtered still bought a home on `tls`, and only the second bought another. The wish also no longer avoids `tcp`, which has not been tried.

| option | verdict |
|---|---|
| Take an answer from a front as a sign that TLS passes | It mends this outage, and neither 2442 nor 4377 |
| Offer the way at once | People would accept a lasting risk in place of one move. It is offered after 30 s |
| Ask for another look only after two filtered relays, as before | Everyone under such a border would pay twice |

**Cost.** On the fake clock, at a round trip of 100 ms:

| line | before | now |
|---|---|---|
| stops TLS to relays | no voucher, and some seconds at each launch | one voucher, and a relay after 7.5 s. The next block costs one, as anywhere |
| passes only TLS, and filters a blocked relay after it has connected | one voucher | two, once in 28 days (limit 1892) |
| freezes at 6 to 8 KB, and so stops gateways too | a relay within a minute | nothing until the user accepts the offer |
| freezes at 8.5 KB | not measured | no voucher, and 46 s for the first page |

**Tests.** `TestNoTroubleBringsAPlainDial` has two new troubles, and the tests of 2442 and 3523 are no longer marked. `TestABorderThatStopsTLSToRelaysCostsOneMove`, `TestThePlainWayIsOfferedOnlyOnceNoMoveHasHelped`, `TestALineThatFreezesWithinTheHandshakesBringsAnOffer` and `TestALineThatBeginsToStopTLSCostsOneMove` are new.
The tests of the plain way itself now agree to it. The trial `lost-tls` allows one voucher where it allowed none, and Varnia's checker takes a border that drops TLS as a reason to leave a relay on `tls`.
