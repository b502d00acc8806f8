# 2100: an eviction that went unheard

**Found by** CI, where `TestHoardersAreEndedAndOthersSpared` hung for its whole minute. With 40 copies on nine cores, 37 runs of 2,104 did.

**Cause.** A portal closed the connection as soon as it had written that it needed the room. If the client was uploading, its next write could fail before it had read that. It then saw only a lost connection, and not that the portal was full. The test's client never redials, so its write waited for good.

**Fix.** The portal reads on until the client hangs up, within the second that it already had for its last frame. With the test unchanged, none of 2,958 such runs hung.

**Cost.** An evicted session's unacknowledged bytes are freed a round trip later, or a second at most.

A client that stalls for over that second can still miss the reason, and redials. So the test's hoarders now give up once their connection is gone. An independent model's reading found its assertions and limits unchanged, but that it no longer hangs if the reason is lost. Only the first test below guards that, over a pipe.

**Tests.** `TestAClientThatIsUploadingLearnsThatItWasEvicted` and `TestAnEvictedClientCannotKeepItsConnection`. The first passed without the fix at first, since its client had stopped writing before the portal closed.
