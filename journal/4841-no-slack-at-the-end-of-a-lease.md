# 4841: No slack at the end of a lease (bug 4410)

**Problem.** A lookup returns a lease that has 125 ms left at its last reading of the clock, so a process that stalls just then shows an expired one (limit 1216). It was proposed to return only leases with a slack left, which is from 1 to 30 s.

**Not built,** for two reasons, both by reading.

- P1 says that a client keeps finding a registration until its lease expires. A relay that cannot renew, because the nodes that it reaches are down, would be unlisted 30 s early. That is a false "none" at every such lease's end, in place of a late lease in a rare stall.
- Every lease ends with its epoch, and the next epoch's replicas begin to answer just a slack before that. A client whose clock is at all unsure would have a time in which neither epoch may be returned.

Half a slack would mend the second and not the first. With the trials' leases of 10 s it would raise the margin from 0.25 to 0.5 s, which the stalls of a starved machine exceed anyway.
