# 4416: outages that were far apart replaced a sound relay

**Found by** a model that read the limits against the journal. [2265](2265-a-relay-that-keeps-changing-its-tricks.md) had let a relay's outages add up for 22.5 s while anyone asked about it, to mend 3 worlds in 8,000 in which a hostile relay held someone past the minute.

**Fix.** The rule is deleted. It bought a shorter wait with a revealed relay. Those worlds are again part of bug 2265.

**Test.** `TestNoRelayIsGivenUpForOutagesFarApart` is that rule's test, with the opposite demand.
