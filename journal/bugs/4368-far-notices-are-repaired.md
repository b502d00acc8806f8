# 4368: A notice for a far epoch was never repaired

**Found by** a model that read [2651](../2651-what-nodes-pay.md) against the promises.

**How it showed.** In a test of eight replicas, the five that had saved a notice lost their disks. When its epoch opened, all gave the replaced relay a lease. For a lookup to list it, the council must also be down, and its portal have an old disk.

**Cause.** Such a notice is sent to five replicas, and they exchanged nothing until its epoch was about to open, which can take three days.

**Fix.** Until then each replica asks one peer every 10 minutes, in turn, from a start that follows from its key. A random one broke the replay of seeded simulations. It keeps no record of who has what, so a lost disk needs no case of its own. A replica that lacks a notice meets one of the five within four turns.

Sending to all eight again was rejected. It costs nodes an eighth more in a die-off, by 2651's figures, and still repairs nothing.

**Cost.** About one exchange a minute for each node, computed. A wave causes no more.

**Test.** `TestANoticeForAFarEpochOutlastsTheDisksThatSavedIt`, which also loses all eight disks in turn.

## The remainder

All five could still lose their disks within those 40 minutes. That was filed as a limit, but [a second reading](../5146-a-second-reading-of-the-speed-work.md#limits) saw that three sound replicas were in reach.

**Fix.** The portal tells all eight after all, and gives each its 3 s: it used to hang up 300 ms after a majority had answered. That deletes the choice of replicas, and a timer. The repair stays, for one that was down.

**Cost.** The eighth above, by 2651's figures and not measured again: 218 ms of the nodes' time for a replacement, against 193.

**What is left** is in limits 147 and 148: every replica that could be reached loses its disk before it meets another.

**Test.** `TestEveryReplicaIsToldOfAReplacementAtOnce`.
