# 1449: Other kinds of frozen line get no braid

**Found by.** A model's reading of what the journal and docs admit.

**Fixed.** Lines that freeze at 24 to 32 KB: see [1682](1682-strands-fit-the-line.md).

Lines that freeze later cost a voucher in 6 runs of 8, at 44 and 60 KB. No braid was tried beyond 40 KB, yet a stall counts against the relay up to 64 KiB. The first bound now follows from the second, and none of 52 runs paid
(`TestABraidPassesLinesThatFreezeAtAnySize`). The cost is that a relay which freezes so late is worked around, and not left.

**Open.** At 8 KB, `tls` carried nothing in 90 s, though nobody paid. By the sizes, its handshake and the portal's do not fit in one connection. Lines that count packets or connections were not tried.

**Test.** `TestALineThatFreezesWithinTheHandshakesCarriesPages`, marked.
