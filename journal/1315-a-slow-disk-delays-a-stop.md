# 1315: a slow disk delays a stop

**Found** by an independent model's test of the tunnel. With a second for each fsync, a relay took 6.5 s to stop.

**Cause.** It writes three files in turn after leaving.

**Open.** No fix was tried. The writes should share one deadline.

**Test.** None yet. It needs a slow fsync, which the tests cannot make.
