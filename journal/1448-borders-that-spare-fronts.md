# 1448: A strict line can be taken for open

**Found by.** A model's reading of what the journal and docs admit.

**Shown.** The survey calls a line open if the border spares the front. A successor on another carrier was not tried.

**Still open.** The survey may try only a front, so it would have to learn from failed moves. No fix was tried.

**Test.** `TestALineIsStrictThoughItsBorderSparesFronts`, marked.
