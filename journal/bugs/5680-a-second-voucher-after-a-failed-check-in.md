# 5680: a move could pay again for one that had been made

**Found by** a model that read the rules for paying, as a lead. A test then showed it in two forms.

**How it showed.** A move is made, and the app is closed before it hears so. The next launch finds the old relay blocked, and asks after the voucher by a check-in. If that gets no answer once, the client pays with another voucher before it asks again. The first home is lost.
That needs the client to choose another voucher than the first: either the note of its offer never reached the disk, or it has since come to prefer a costlier one.

**Cause.** Silence was taken for an answer. Payment was held back only while a check-in was under way, and not between one that had failed and the next.

**Fix.** The move itself first checks in for each other voucher that may have been spent: the one that was offered, or all of them if members say that the identity has been left. It goes on only once the council has said that none has a home.

**Cost.** None for a first move, or for one that offers the same voucher again. Otherwise one request for each such voucher, in turn.

**Still open.** A gateway that holds the first move back until the second has been checked can still have both spent, within the 30 s for which a move is good. The client must have come to prefer a costlier voucher in just that time. `TestNoOtherVoucherIsSpentWhileAMoveCanStillBeMade`, which is marked, shows the client's half: it pays with the second while the first is still good. Not tried: keeping to the first voucher until its move has expired, unless the council has put it off.

**Test.** `TestAFailedCheckInCostsNoSecondVoucher`, in `client/internal/connect`. Both forms fail without the fix.
