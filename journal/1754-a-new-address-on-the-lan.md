# 1754: a new address on the LAN

**Found** by an independent model's test of the clients. A default relay that went from cable to wifi stayed unreachable for the four minutes that it was watched, restart included, in 5 runs of 5.

**Cause.** The router leads the port to the old address until its lease of 20 minutes ends. Only a relay that has yet to enrol, or whose holes fail, tries another door.

**Open.** No fix was built. Leaving any door that fails would be simple, but a relay stays on `punch` once it has enrolled there. So each passing fault would cost an open port for good, unless it also learnt to go back.

**Test.** `TestAnEnrolledRelayWhosePortClosesTriesAnotherDoor`, which is marked.
