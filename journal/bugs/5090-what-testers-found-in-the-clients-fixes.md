# 5090, 5094 and 5095: What a tester found in the client's fixes

**Found by** a model that tried to break them, on real processes.

**5090.** Another program's unread socket got one datagram in 3 s, and a client kept its blocked `udp` relay for 305 s, against 9. [2963](2963-a-starved-client-has-no-evidence.md)'s fix counted every drop on the machine.
A client's own sockets fill only while it is starved, which counts already. So now only datagrams that the machine had no room to send do. A program that keeps overfilling the way out still holds it, and may be losing its dials too.
The test is `TestOnlyDropsOnTheWayOutCountAgainstAClientsEvidence`.

**5094.** A relay that paused and then died made the status say that the line freezes. [4052](4052-a-stall-was-called-a-freeze.md) had left a second source of that: two young connections that stall. It is now told only if a move has not helped either. The test is `TestTwoStallsAreNotCalledAFreezingLine`.

**5095.** Three streams to one dead site made the status say that sites do not answer, during a download of over two minutes. A site whose stream has answered and is still open now counts. The test is `TestALongDownloadShowsThatSitesAnswer`.

The same tester found [5092](5092-sold-tls-again.md).
