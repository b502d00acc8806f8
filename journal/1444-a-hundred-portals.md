# 1444: a hundred portals never settled

**Found** by one run on real processes, on three cores: see [1081](1081-portals-share-and-drain.md). 44 lacked the council after a minute, and one reported a sound relay gone.

**Tried.** 100 portals, one member, one node and four relays ran as real processes on four cores, once. All were healthy 47 s after the first key was made. In the next 90 s none was found unwell, and none reported a relay gone.

**Open.** The cause is unknown. A lack of processors is likely, and is not proved.

**Test.** None, since it did not show.
