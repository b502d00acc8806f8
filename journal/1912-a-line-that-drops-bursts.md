# 1912: A line that drops bursts costs vouchers on `udp`

**Found by** an independent model's test of the client on rough lines. It is open.

**How it showed.** Lines passed 8 packets a second in bursts of 2, or 16 KB/s with a queue of 60 ms. All of 12 people paid to leave sound `udp` relays, and 10 of 12 did before dials were paired with controls. None did on `tcp`, or with 35% lost at random.

**Likely cause,** not traced. A control is one packet, and passes. The carrier's first flight is several at once, and further dials only lengthen the burst. Pacing that flight was not tried.

**Test.** `TestALineThatDropsBurstsCostsNoVoucherOnUDP`, marked.
