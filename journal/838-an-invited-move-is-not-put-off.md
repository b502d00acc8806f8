# 838: Bug 338, members cannot put off a move that is paid with an invitation (open)

**How it shows.** A client that has a home pays for a move with an invitation. That is spent though its portal is in trouble, or a successor comes after the client's last look. A move that is paid with an ordinary spare would wait (D18).

**Found by** the fixer of [bug 327](827-a-move-with-an-invitation.md), of which it is the remainder.

**Cause.** The request does not name the identity that is left, so members do not know its home.

**Tried.** That fix has the client look for a successor itself, which only narrows this. Naming the identity would mend it, but tie it to the invitation in the ledger, so that was not built.

**Left to try.** The client could ask members, as its old identity, whether they would put a move off. That needs a new request, and there was no time.

**Test.** `TestBugAnInvitedMoveIsNotPutOff`, expected to fail. It was not run on real processes.
