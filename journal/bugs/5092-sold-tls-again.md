# 5092: People paid three times for the look that their border stops

**Found by** a model that tried to break the client's fixes, on real processes.

**How it showed.** If under an eighth of relays have another look, someone whose border stops TLS was sold `tls` again, and paid three times in about 30 s, before the plain way was offered. Before [4252](4252-no-dial-without-tls.md) they paid nothing, and showed their relay.

**Cause.** The council ignores a wish for a rare look. The client did not notice that its wish had been ignored, and its first three moves need no wait.

**Fix, in part.** The log of failures notes that a move fled stopped TLS and asked for another look. If the home that it bought fails in the same way, the client offers the plain way as soon as it has a verdict, and does not pay until 5 minutes after that move. The lifeline carries it meanwhile.
The note is a new bit of a byte that was 0 or 1, so stored wallets open as they are, and a restart neither forgets the wait nor begins it again. An earlier release refuses a wallet while it has that bit.
Someone who has agreed to the plain way does not wait: if that fails too, the border does not go by TLS.

**Tests.** `TestWhoeverIsSoldTLSAgainIsOfferedThePlainWayAndWaitsToPay` saw three payments without the fix. `TestOtherFailuresOfTLSAreLeftWithinTheMinute` is its control.

**Cost.** A border that blocks addresses after the connection looks the same. On a network that is mostly `tls`, someone who meets two such blocks in a row now waits 5 minutes, where they waited seconds.

**Still open.** The first voucher is spent though the wish cannot be met, and so is one after each wait. Only the council could keep them unspent, by answering "no home". A client behind a proxy cannot see that the address answers, so it does not wait.
