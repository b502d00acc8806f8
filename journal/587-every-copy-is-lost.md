# 587: A write is lost with every disk that had it (open)

This is what is left of [bug 7](507-two-lost-disks.md). `TestBugAWriteIsLostWithEveryDiskThatHadIt` shows it.

Four replicas save a write, and all four lose their disks before repair has copied it. Each then hears all six peers, and answers without it.

**No copy is left to find.** With old disks, every replica sees just what it would if the four had restarted and nothing had been written. Refusing for a lease after any four restart would avoid the wrong answer,
but would stop every shard of a small network for 11 minutes at each reboot, and a new network at its founding.

A relay that is running sends its record again within 20 s. A withdrawal is lost for good, and the record before it is shown until its lease ends.
