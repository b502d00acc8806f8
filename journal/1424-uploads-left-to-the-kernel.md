# 1424: The end of some transfers is left to the kernel

**Found by.** A model's reading of what the journal and docs admit.

**Shown.** With no place left, `Linger` closes at once. The later loss was not waited for, and other systems were not tried.

**Still open.** The bound keeps one site from filling a session. No fix was tried.

**Test.** `TestTheEndOfAnUploadIsKeptThoughManyOthersAre`, marked.
