# 836: Bug 336, a finished upload is lost if its portal restarts or needs the room (open)

**How it shows.** A program finishes an upload and closes, while its site is still reading. If the portal then stops, or evicts the session, the site is reset short of the end, and nobody tells the program (D31).

**Found by** the fixer of [bug 318](818-an-upload-outlasts-its-session.md), of which it is the remainder.

**Cause.** The rest is only in the portal's memory. A program that has closed cannot be told anything.

**Left to try.** No fix was tried, for lack of time. A portal that is stopped could first let such uploads drain. To outlast a crash, the client would have to keep the bytes and the site's connection to survive, and that dies with the portal.

**Test.** `TestBugAFinishedUploadIsLostWithItsPortal`, expected to fail. It stops the portal, and does not try eviction.
