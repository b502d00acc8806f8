# 1308: A braid to a relay behind NAT waited for itself

**Found by.** An independent model's test of the tunnel.

**Cause.** Each strand needs a call, and calls went through the tunnel while it was up.

**Fix.** A call never goes through a relay.

**Cost.** A guard sees a call for each strand, from the client's address, as it already did for each dial.

**Test.** `TestACallNeverGoesThroughTheRelayThatItIsFor`.

**Open, as bug 1913.** On a loaded machine the case that first showed this still failed in two runs of three. In one, 840 KB of 1 MB came in 75 s, and a chat waited 32 s. The cause was not traced, and no test was tried.
