# 587: A write is lost with every disk that had it (open)

This is what is left of [bug 7](507-two-lost-disks.md). `TestBugAWriteIsLostWithEveryDiskThatHadIt` shows it.

Four replicas save a write, and all four lose their disks before repair has copied it. Each then hears all six peers, and answers without it.

**No copy is left to find.** With old disks, every replica sees just what it would if the four had restarted and nothing had been written. Refusing for a lease after any four restart would avoid the wrong answer,
but would stop every shard of a small network for 11 minutes at each reboot, and a new network at its founding.

So this is a choice between a wrong answer and a wait, and no proof that there is no fix. One is left to try: drop the rule of all six, now that a relay's assurance and a new key each end the wait. It would widen
[bug 100](600-restarted-replicas-with-no-relay.md) to every reboot. Nor must every copy be gone: if the four lose their disks in turn, one can hear each peer while the only copy is with another.

A relay that is running sends its record again within 20 s. A withdrawal is lost for good, and the record before it is shown until its lease ends.
