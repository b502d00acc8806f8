# 1325: A newcomer who restarts repeats the opening exchanges

**Found by.** A live run.

**Shown.** On a very slow line a restart made 49 s into 62 s.

**Still open.** No fix was tried.

**Test.** `TestANewcomerOnAVerySlowLineLosesLittleByRestarting`, marked.
