# 3310: A slow portal

**Problem.** In [the whole country](2962-all-of-surge.md), two portals of 42 were short of processors, and their people made 57% of the slowest hundredth.
