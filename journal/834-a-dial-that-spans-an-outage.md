# 834: Bug 334, a dial that spanned an outage made pings outwait the next ones

**How it showed.** Clients lost their line for 5 s, 14 times and 9 s apart. In three runs 4 of 30 paid to leave a sound relay (D18).

**Found by** a tester of the fix of [bug 301](801-a-second-outage.md).

**Cause.** A dial that got through as the line returned took a second or two. If the quickest handshake was over 30 s old, that became the round trip. A ping was then allowed 5 to 9 s, so it saw no outage, and the deadline ran out.

**Fix.** The exchange that follows a dial undoes such a rise: the first bytes of a TCP connection, or the portal's first answer in a tunnel. It never lowers the estimate below the one before, since a peer can speak early.

**Test.** `TestBugADialThatSpansAnOutageInflatesTheRoundTrip`, of the meter. The tunnel's part is shown only by the first case, on `udp`, where none of 60 paid in six runs. Nobody else has attacked this fix.

**Cost.** A peer that speaks early can keep the estimate from rising when the line has become slower.

**What remains.** An outage in a client's very first dial inflates the estimate until another gets through. Pings may then miss longer drops ([bug 301](801-a-second-outage.md)).
No fix was tried, for lack of time. `TestBugAnOutageInTheFirstDialInflatesTheRoundTrip` is expected to fail. It shows the estimate, and not a payment.

**Attacked.** In fourteen outages of 5 s, none of 10 paid. Both clients of 534239a7 did.
