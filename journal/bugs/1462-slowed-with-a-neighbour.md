# 1462: An address can be slowed with a heavy user

**Found by.** A model's reading of what the journal and docs admit.

**Shown.** An address that shares the heavy user's slot is slowed. The window beside stalled downloads was not tried.

**Still open.** The slots are few so that they name nobody. No fix was built. Counting in two rows of slots would slow one address in 16 million, but the two together name a heavy user to whoever seizes the machine. A bucket for each address, forgotten after ten idle minutes, would spare a neighbour's first 19 MB and pass the test, and still slow their video.

**Test.** `TestAHeavyUserSlowsNoOtherAddress`, marked.
