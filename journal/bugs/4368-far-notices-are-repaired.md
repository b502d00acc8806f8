# 4368: A notice for a far epoch was never repaired

**Found by** a model that read [2651](../2651-what-nodes-pay.md) against the promises.

**How it showed.** In a test of eight replicas, the five that had saved a notice lost their disks. When its epoch opened, all gave the replaced relay a lease. For a lookup to list it, the council must also be down, and its portal have an old disk.

**Cause.** Such a notice is sent to five replicas, and they exchanged nothing until its epoch was about to open, which can take three days.

**Fix.** Until then each replica asks one peer every 10 minutes, in turn, from a start that follows from its key. A random one broke the replay of seeded simulations. It keeps no record of who has what, so a lost disk needs no case of its own. A replica that lacks a notice meets one of the five within four turns.

Sending to all eight again was rejected. It costs nodes an eighth more in a die-off, by 2651's figures, and still repairs nothing.

**Cost.** About one exchange a minute for each node, computed. A wave causes no more.

**What is left** is in limits 147 and 148: all five may lose their disks within those 40 minutes.

**Test.** `TestANoticeForAFarEpochOutlastsTheDisksThatSavedIt`, which also loses all eight disks in turn.
