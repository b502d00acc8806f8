# 5361: witnesses trade blocks for a snapshot

**The problem** ([4406](bugs/4406-what-was-avoidable-in-limit-2221.md)). A restore needs every block since the backup. Witnesses dropped their oldest for room, and one with a new disk never had them. Nobody knows how old the newest backup is, since that is a copy of a stopped member's folder.

| option | outcome |
|---|---|
| Never drop a block | The council stops when the disks fill, and replaced witnesses still lose the beginning |
| Members say from which block on to keep | They cannot know which backups still exist |
| Send every snapshot to the keepers | A snapshot is up to twice the entries between two, so that triples the log, in waves too |
| A witness calls the member for one | Gateways need have no key, so anyone could make a member seal and send 750 MiB. It also needs a task and a request in both roles |
| A witness says what it wants in its poll or its answer to a deposit, and a piece rides with the next checkpoint | Chosen. No new request, goroutine or timer, and the member keeps no place. `log-copy` uses the same code |

**Which files may go?** Names do not say, since blocks that are sent again lie under later names. So the witness lists its closed files, and only then asks. The member answers with its present height, and gives no snapshot below that. The price is a wait for the council's next one: 10,100 s in a quiet simulated network, which makes a block every 5 s.

**Trust.** Each member's snapshot replaces only that member's blocks, so a hostile one destroys nothing but its own log. A restore believes a snapshot as it does a backup's, by the members' seals. Those come first, so a hostile witness cannot send it an endless file. The proof in `judge.go` is unchanged. A member gives only a snapshot that over two thirds have sealed, so that it outlasts a change of members, and reads the whole file against its hash before the last piece.

**Bounds.** A flood used to be pruned, and is now refused: at one and a half equal shares of the room. One share would be tighter, but on a disk that something else has filled every honest member is at exactly one, and the reserve of bug 4053 would go unused.

**A wrong guess.** The first version asked only for room. Replacing the witnesses one at a time then still lost everything since the backup, with no fault at all. So a new or copied disk asks too, unless the network is in its first 1,024 blocks. Without that exception every witness of a new network would fetch a snapshot from every member.

**A mistake.** A parcel at first left out the byte that says it has no piece, to keep its hash. The gate's tests of a later revision caught that: their next field was read as a piece, and no witness saved anything. Only the hash leaves it out now.

**Runs.** Beside the tests, two were made once each. On real processes with four members, the witnesses dropped their files after 1,870 newcomers, and a backup from before those restored whole. On the fake clock so did one with 700,000 identities, whose snapshot comes in many pieces.

**Cost.** Nothing is sent until a witness asks. It then gets one snapshot from each member, and each of its saves meanwhile carries 1 MiB more. That happens once at the upgrade, and once for each 8 GiB of log. It has not been timed at full size. A witness whose disk fills no longer frees room by itself. A former member's folder is never pruned.

**What is left.** If every witness is replaced within those hours, and the council is lost in them too, every copy is gone. The seeded test draws no snapshots: each would cost it 64 MiB of blocks.
