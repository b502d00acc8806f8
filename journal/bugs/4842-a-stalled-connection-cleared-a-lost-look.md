# 4842: A stalled connection cleared the look that had just been left

**Found by** a model that wrote the test for [4760](4760-a-guess-barred-the-only-relays.md), when that passed without its fix.

**Cause.** After a move the old connection stays open until another replaces it, which a lifeline usually does. It kept reporting the bytes that it had delivered before the block, and each report counted as its way working. So on a network with no lifeline, the failure was out of the log within a second. Later moves could ask for the lost look again, and were not spaced out.

**Fix.** A connection that is late or down, and has delivered nothing new, clears nothing.

**Test.** `TestAConnectionThatHasStalledDoesNotClearTheLookThatWasLeft`.
