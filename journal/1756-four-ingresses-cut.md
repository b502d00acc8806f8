# 1756: four ingresses cut

**Found** by an independent model's test of the second fix for bug 1233, which causes it. With the paths to four ingresses cut, and their enrollers answering, one relay in three stayed stranded for the 120 s that it was watched. At ec0de8b0 one moved.

**Cause,** by reading. Those four were its circle and the next in rank. All said `sound`, so it blamed its own firewall.

**Open.** No fix was tried. To go on would show a relay with such a firewall to every portal, which was bug 1233.

**Test.** None yet. `TestARelayThatIsCutOffFromItsCirclesIngressesGoesToOneMore` leaves the next in rank open. With a one-way cut it failed 1 run in 20, as the portal's pings restarted the search. It now cuts both ways, so nothing tests that case.
