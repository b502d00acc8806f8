# 5092: People paid again and again for the look that their border stops (also 4424 and 4365)

**Found by** a model that tried to break the client's fixes, on real processes.

**How it showed.** If under an eighth of relays have another look, someone whose border stops TLS was sold `tls` again, and paid three times in about 30 s, before the plain way was offered. Before [4252](4252-no-dial-without-tls.md) they paid nothing, and showed their relay.

**Cause.** The council ignores a wish for a rare look. The client did not notice that its wish had been ignored, and its first three moves need no wait.

**A first fix.** The log of failures notes that a move fled stopped TLS and asked for another look. If the home that it bought fails in the same way, the client offers the plain way as soon as it has a verdict, and does not pay until 5 minutes after that move. The lifeline carries it meanwhile.
The note is a new bit of a byte that was 0 or 1, so stored wallets open as they are, and a restart neither forgets the wait nor begins it again. An earlier release refuses a wallet while it has that bit.
Someone who has agreed to the plain way does not wait: if that fails too, the border does not go by TLS.

**Tests.** `TestWhoeverIsSoldTLSAgainIsOfferedThePlainWayAndWaitsToPay` saw three payments without the fix. `TestOtherFailuresOfTLSAreLeftWithinTheMinute` is its control.

**Cost.** A border that blocks addresses after the connection looks the same. On a network that is mostly `tls`, someone who meets two such blocks in a row now waits 5 minutes, where they waited seconds.

That left a voucher after each wait, and no way to the rare look but chance. The same cause sold `udp` to a line that had lost it and STUN too (4424): 4 minutes without UDP cost four vouchers on a network that had nothing else.

## The council keeps the voucher

A wish was always a preference. Now a client can **rule a look out,** and the council then gives another or none. The client's own wait is deleted.

| the client has seen | it rules out | until |
|---|---|---|
| that its machine cannot send UDP | UDP | that changes |
| silence from its relay over UDP, and from STUN | UDP | doubt ends |
| TLS stopped to a second relay in a row | TLS | doubt ends, or the plain way has failed too |

Doubt is counted in the wallet, so a restart does not begin it again. Counting from the council's first refusal was simpler, but would have trapped people whose visits are short. So did this, if they were [far apart](5400-short-visits-kept-a-look-ruled-out.md).

**A rare look costs effort.** The rule of an eighth keeps a censor from singling out a rare carrier. But n cheap vouchers meet one relay in n by chance, so a voucher of effort n may ask for it, and shows no more for the same work. A cheaper one gets the long hint, at which clients already climb the ladder. That was an argument, and [it was wrong](5401-two-costs-of-ruling-a-look-out.md): the censor is shown more.
What is ruled out leaves the reach before any preference is weighed. Otherwise "no UDP, and rather not TLS" would single out a rare `tcp`.

**Result.** The tester's script, once, with one relay in nine on `tcp`: both people paid twice, and were on `tcp` after 17 s. They had paid three times, and could be left without a relay. The script allows one payment, so it still shows the bug.

**Cost.** On a network that is all over UDP, someone whose address is blocked while they hear no STUN waits 5 minutes on the lifeline. If other looks are rare, a passing loss of UDP starts a puzzle of effort 16 or more. A move that rules nothing out costs the council two more searches of a list of eight bytes.

**Tests.** `TestALookThatIsRuledOutIsNeverSold`, `TestRulingOutOneLookAndAvoidingAnotherSinglesOutNoThird`, `TestALookIsRuledOutOnlyWhileTheLineShowsItsLoss`, and whole networks in `internal/testbed/looks_test.go`.

## Still open: the first voucher

One stopped relay, or one silent relay behind NAT, looks like a blocked address, which is far commoner. To save this voucher is to send a whole wave to the few other relays.

| attempt | why not |
|---|---|
| For 4365, ask for an open port after the first loss, and not the second | Built, and modelled with one seed. Under `nat` only crowding rose: the p99 of people on a relay went from 218 to 344. Under `nat-followed` the censor knew 22% of open ports, not 12%; moves rose from 416,000 to 518,000; and 78% of the stranded were served within an hour, not 90% |
| Rule TLS out at the first stopped relay | Not built. Behind a border that blocks addresses once they have connected, every block would then cost a puzzle of effort 16, or 5 minutes. Everyone would be offered the plain way, which marks them |

A client behind a proxy cannot see that an address answers, and nor can one whose border drops whole connections. They never rule TLS out.

## What no design avoids

This is limit 4424. Take a network of one look. In one run a border has blocked the addresses of some client's last few relays, and in the other the whole look. The client knows no other relay, and fronts pass in both, so every party sees the same. The first must be given a relay of that look, and the second then pays for nothing. A design chooses only the waits.
Likewise someone whose relay has died, and whose line lost its look meanwhile, has seen just what others have.
