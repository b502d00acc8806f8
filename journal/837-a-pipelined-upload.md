# 837: Bug 337, the HTTP proxy can still miss chunks in HTTP/1.0 (open)

**How it shows.** A program sends a chunked HTTP/1.0 upload before it has the answer to an earlier request on that connection. The site gets an empty upload, and may say that it succeeded (D31).
And an HTTP/1.0 answer that has both chunks and `Content-Length: 0` is passed on as empty, if another request takes its connection at that moment. Both messages are faulty, and should be refused.

**Found by** the fixer of [bug 319](819-chunks-in-http-1-0.md), of which it is the remainder, and by a tester of that fix.

**Cause.** The proxy looks for the field in the bytes that package http reads, and starts again between messages. By then that package may have read the next head, or handed the connection on.

**Left to try.** No further fix was tried, for lack of time. The proxy could refuse any HTTP/1.0 request whose head it did not see, and keep what it saw of a head for each answer.

**Test.** `TestBugAPipelinedHTTP10UploadArrivesEmpty`, expected to fail. The answer's case is a race, and has no test.
