# The simulation needed an ambush before it could fail

`internal/varnia/sim` runs the shipped `replica` and `lookup` packages for one row of seven, over two epoch boundaries, with
up to two hostile nodes and up to 25 faults: restarts with the same, an old and an empty disk, torn writes, full disks,
pauses, skewed clocks, and partitions that are whole, one-way, or lossy and duplicating. Its check is stricter than P1: any
majority must show what was saved before the lookup began, with no 30 s of grace.

    go test ./internal/varnia/sim -v -run TestSchedules -first 100000 -seeds 30000

At commit ffc0927 that played 452,161 faults and 3,957,539 lookups, of which 2,167,712 had to find a saved registration.
There was no violation; 590 missed under the condition of [060](060-catching-up-and-repair.md). It plays 4,500 schedules
a minute on eight cores, and played 2,200 on six of a busy machine.

**Random faults were not enough.** Three flaws can be planted: acknowledging before the sync, skipping catch-up, and
skipping repair. The first version caught only the last, in 2,000 seeds each, because repair had nearly always spread a
record before a second fault could strike. Now odd seeds attack a write at the moment it is saved, and each acknowledgement
is compared with the disk. The flaws are caught at seeds 1, 135 and 1.

**A seed did not repeat at first.** Registrations were sealed with fresh randomness, and the digest breaks ties between a
forged record and a real one. The simulation's registrations now have blank ciphertext.

**It found one bug**, in one of its first 5,000 schedules: a lookup could end without a majority in a healed row with one
liar, because replicas in the third and last round sent digests of a record that no round was left to fetch.

**One check was replaced.** After a1cbff8, seeds 2429 and 2843 failed the rule that every lookup in a healed row has a
majority. Both ended within a second of a lease, where a client now gives a hint rather than say "none" of an entry that may
still be live. P4 allows that. Such a lookup is now repeated once the doubt has passed, and must then have its majority;
seeds 1 to 4,000 pass. Someone who did not write the change reviewed it.

**Not covered.** Parcels, sockets, the council, more than three wrong clocks, and the few lines of package `node` that
hold a reply until the disk has synced. Live runs cover those.
