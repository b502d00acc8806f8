# 5440: People were sent to a relay that its portal doubted

**Found** in a run of the whole country. A home was opened on a relay whose machine had just become starved. It never registered, and its portal bore with it for 80 s. About 180 people paid to be sent there meanwhile, and 75 waited over a minute.

**Cause.** The council heard of a relay only at its verdict. The longer a portal's patience, the longer a useless home stayed open.

**Fix.** A portal that is well reports a relay in service that has had a fault for 7.5 s, once in each trial. The council closes its open homes and ends their trials. Those who are in them keep the relay, so nothing is replaced. The event is "port closed", which for a relay in service did nothing, so no format changes.

A censor that can make a relay fail for 7.5 s could already close its home by a verdict. A portal in trouble, or starved, reports nothing, so straining one draws no homes again.

**Not built.** Putting last any home whose relay no member has seen register. That misses a relay which fails later, and one lost copy would condemn a sound home.

**Cost.** One event for each such trial. Those who come in the first 7.5 s are still sent there.

**Test.** `TestNobodyIsSentToARelayThatItsPortalHasFoundFailing`. The country has not been run again.
