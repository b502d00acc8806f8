# 1960: a connection that is opened just after a cut

**Found by** the audit, in `TestAuditSiblings/unheard-and-apart`. The fix of [1221](1221-a-timer-for-a-silent-portal.md) caused it.

**How it showed.** A portal was cut off from its relay and its sibling. One request, made in that instant, had neither an answer nor an error for a minute. Later connections worked.

**Cause.** The client had yet to notice, so the stream belongs to the old session, which waits two minutes for its portal.

**The choice.** The request cannot be sent again, since the site may have acted on it, and the client cannot tell a request that was lost from one whose acknowledgement was. So such a stream must count either as open, and wait, or as new, and not. To ask the portal before each opening would settle it, for one more round trip on every connection.

**Fix.** A stream is open once its portal has acknowledged anything that was sent after it began. Until then its application has had no sign either, as with a connection that is still being made. It is reset once the client has been at another portal for 8 s (six times its patience, on a slow line) in which that answered and the old one did not. Applications then try again, as after any failed connection. No message changes.

**Cost.** A connection that was opened in the last round trip before a cut of 10 s to two minutes used to go on afterwards, and now fails.

**Test.** `TestAConnectionThatIsOpenedJustAfterACutDoesNotWaitForThatPortal`, which was marked.
