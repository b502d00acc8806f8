# 5131, 5132 and 4053: what is left of the restore (open)

**5131.** The model that wrote [the proof](../4800-whole-needs-a-proof.md) found this by reading, and did not run it. A gateway that has been put back from a copy stamps its log as the original once it has caught up. Just after its member has restarted, it can do so too early. A restore could then count it toward a proof.

**5132.** The trial `two-eras` was run once on the new restore, on busy cores, and was void. Its restores were whole, but it broke P1 and `recovery`. Nobody has traced that. Of the other trials of restores, only the two of `restore-without-blocks` gave a verdict.

**4053.** A witness sets aside 1 to 256 MiB, which it gives up when its disk is full. That buys time and no more, and the promise has been narrowed to say so.
