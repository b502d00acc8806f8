# 5141: a burst of resets cost a connection

**Found by** a model that [read the changed tests](../5142-a-second-reading-of-the-tests.md).

**Cause.** The door reads a request only while at most one other has yet to reach its handler. Once 128 handlers are running, package http queues requests, and drops those that are reset meanwhile. Those never reached a handler, so after two the door waited 5 s and hung up.

**Fix.** A reset is read only once the requests before it have reached their handlers, or after 250 ms.

**Cost.** A connection that has had a request refused for its number of streams waits those 250 ms at each later reset. Our clients keep within that number.

**Test.** `TestABurstOfResetsLetsHeldRequestsFinish` has lost its mark, and passed 60 runs.
