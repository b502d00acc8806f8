# 1425: A reset can overtake the bytes before it

**Found by.** A model's reading of what the journal and docs admit.

**Shown.** A program that reads late got 119,296 of 200,000 bytes, and then an error. An answer of 10 KB crossed the tunnel whole in 200 tries.

**Still open.** `Join` would have to wait for the kernel before it resets, without hanging a program that is stuck in a write. That was not tried. The loss of half-closed streams at 256 is fixed: see [1402](1402-closed-streams-hold-no-place.md).

**Test.** `TestAnAnswerThatIsFollowedByAResetCanBeRead`, marked.
