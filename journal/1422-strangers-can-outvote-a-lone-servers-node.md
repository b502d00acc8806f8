# 1422: strangers can outvote a lone server's node

**Found by.** An independent model's reading of the guides and this journal for faults that they admit.

**How it showed.** Two nodes that paid a client's price end up as two of three replicas.

**Cause.** `standalone` lowers the price of a node, and the list of nodes always grows by one an epoch.

**Fix.** None; it is open. No fix was tried. A higher price only delays it; the roster would have to name the nodes that it trusts.

**Test.** `TestStrangersCannotOutvoteALoneServersNode`, which is expected to fail.
