# A replica catches up with a majority, and waits two seconds for the rest

**Problem.** After a start a replica cannot tell an old disk from a current one. Hearing four of the other six is enough
if only its own disk is bad. But replicas that are catching up must count for each other, or a row that restarts together
is out for a whole lease. Then two that have both lost a registration can vouch for each other.

**Options.** Each was run through the same 4,000 seeds of the simulation, by changing `catchUpGrace` in
`internal/replica/catchup.go` at commit ffc0927: `go test ./internal/varnia/sim -v -run TestSchedules -seeds 4000`.
In all three, four peers that have caught up, or all six in any state, end the wait at once.

| otherwise it answers | lookups with no majority | missed a saved record after two lost disks | still failing 30 s after the heal |
|---|---|---|---|
| on hearing any four | 21.1% | 199 of 297,808 | 0 |
| **2 s after hearing any four** | 22.4% | 98 of 291,971 | 0 |
| only after sitting out a lease | 32.8% | 3 of 245,371 | 1,508 violations |

The schedules are far harsher than life, hence the first column: half of them wipe a record's holders and cut off the
rest at the very moment that it is saved.

**Choice.** The second. The third is nearly never wrong, but one node that drops requests then keeps a restarted row
out for ten minutes, against P1. A miss by the second needs a record that only four hold, two of those to lose their disks
together, and the other two to be cut off. It gives an older valid record or none, never a forged or expired one. The
simulation counts such cases apart, and [promises.md](../docs/promises.md) states the condition.

**No catching up at an epoch's edge.** A node knows its rows 13 epochs ahead. If it has held a row since before the row
took its first write, it can have lost nothing, and answers at once.

**Repair follows changes, not a timer.** Ten thousand nodes comparing notes every few seconds would be most of their work.
A replica remembers which peers have agreed with its present state. A second after a change it offers a hash to one peer
each half second, and a row in which nothing changes is silent. A peer that lost its disk pulls for itself.

**One log, with the rows in it.** The first draft cached rows in files of their own, so a record could have been on disk
without the row that says it belongs there. After a failed sync the log is rewritten from memory, never appended to. While
the disk is full a node serves what it holds, and acknowledges nothing.
