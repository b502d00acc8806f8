# 801: Bug 301, a client whose line dropped out twice paid to move

**How it showed.** Clients lost their line for 21 s, had it for 9 s, and lost it for 38 s. As it returned, 2 of 12 paid to leave a sound relay (D18).

**Found by** a tester of the fixes of moves.

**Cause.** The first outage started the deadline, and the connection in between was too short to end it. It ran out in the second, before a failed complaint could restart it. The move then waited for the line.

**Fix.** The deadline cannot run out in a search that has heard nothing. If that silence lasts over 12 s, the deadline restarts. A hostile relay cannot bring that about, since a gateway answers a complaint within 10 s.

**Test.** `TestBugAnOutageRunsOutAnEarlierDeadline`.

**Cost.** A move at the deadline can come a round trip later, as three transcripts now show.

**What remains (open).** Nobody paid in the case above. But with outages of 3, 7, 21 and 39 s, 5 of 12 still did. The short ones make the line seem frozen, and a search then begins late, so that its silence is under 12 s.
A tester also saw two pay after one outage that followed 20 s of "no room". The test's short case is expected to fail. Counting shorter silences would let a relay that drops dials, and keeps complaints waiting, restart the deadline for ever. Left to try: ping the gateway as a search begins, so that a silence of a few round trips is the line's.

**Checked.** By a second reader: the three transcripts differ only in times, by under 2 s, and want the same payments.

**Attacked.** In the first case none of 10 paid.
