# 5133: `TestQueue` drew stamps without a bound

**Found by** the gate, in which the test spun for ten minutes and took 3 GB (seed 299641566).

**Cause.** It drew three wrong stamps, and then restamped a right solution until that beat the best of them. If the best lies in the strongest share p of all stamps, that takes 1/p draws, so about one run in n/3 needs over n. This was read from the test's stack and its code.

**Fix.** It draws 24 of each, and takes the strongest right one and the three weakest wrong ones. The work is fixed, and the order is wrong about once in 10^11 runs. What it asserts is unchanged.

The loop in `TestStrengtheningGetsPastAFullMemory` looks alike, but three draws in four end it.
