# 826: Bug 326, a very slow reader loses the end of a transfer (open)

**How it shows.** A program finishes an upload and closes. If the site reads under about 36 bytes a second, pauses for an hour, or needs over four hours after the client has hung up, it is reset short of the end, and nobody tells the program (D31).
And once buffers hold all that one end has sent, the other has only minutes. A program that has half-closed gets an error in place of an answer that takes over two minutes, and one that pauses for several minutes can lose the end of a download.

**Found by** the testers and fixers of bugs [219](719-a-slow-reader-is-reset.md), [304](804-a-slow-site-seems-stalled.md) and [314](814-a-slow-reader-after-a-half-close.md), of which it is the remainder.

**Cause.** Windows open in steps of 128 KiB or more, so between two steps a slow reader looks like one that will never read. Nothing at all is seen of what it reads from its own buffers.
With no limit, such connections would use up a client's places for good ([bug 279](779-a-stalled-upload.md)).

**Tried.** Those fixes raised the limits to an hour wherever a write is seen to wait. A longer limit only lowers the rate at which this shows.

**Left to try.** The portal could tell the client that an upload still moves, which needs a new message.

**Tests.** `TestBugAFinishedUploadIsCutWhileItsSiteReadsATrickle`, `TestBugAFinishedUploadIsCutFourHoursAfterItsSessionEnds` and `TestBugTheAnswerToABufferedUploadIsLost`, expected to fail.
