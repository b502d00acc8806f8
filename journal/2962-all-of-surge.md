# 2962: all of `surge`

**The questions, each written before its run.**

1. Do the mends that followed [2960](2960-the-whole-country-in-real-time.md) work on real machines, with portals as full as the whole's? A fifteenth of `surge-short` will do. We expect 98% with a relay in 15 s, and all with traffic in 8.
2. Does `surge`, whole and unchanged, then meet its targets in real time? We expect not quite: 95% with traffic in 8 s, and 93% with a relay in 15, held back by second rounds and a few full machines.
