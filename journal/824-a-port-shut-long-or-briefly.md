# 824: Bug 324, a port that is shut for over 30 s, or between two handshakes, costs vouchers (open)

**How it shows.** A sound relay's public port is shut to everyone, and opens again. If that lasts over 30 s, its users pay to leave. So can one whose dials all fail in an outage of under a second or two, between two of the portal's handshakes (D18).

**Found by** the fixers of bugs [282](782-a-shut-port.md) and [306](806-an-old-handshake.md), of which it is the remainder.

**Cause.** Until it opens, a port that is shut for long looks like one that is flooded or closed for good, whose users must have left within the minute (D17). A short outage that the portal misses looks like a block of that one client.

**Left to try.** More handshakes would narrow the second case, and mark the relay more plainly to its provider. No rate would close it.

**Tests.** `TestBugAPortThatIsShutForLongCostsAVoucher` and `TestBugAPortThatIsShutBetweenHandshakesCostsAVoucher`, expected to fail. They show the portal's report, from which a member finds a block.
