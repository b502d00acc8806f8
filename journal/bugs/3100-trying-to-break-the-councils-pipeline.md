# 3100: Trying to break the council's queue and pipeline

This tests the work of [2900](../2900-a-queue-for-a-whole-wave.md), and follows up the replaced relays of [2901](../2901-five-times-the-wave.md). Four faults were found and mended. Real processes had five cores of a busy machine.

## 3100: one member could stop all the others

**Found by** running `hostile-member-online` with two hostile members of seven, which had never been done. The ledger stopped at its fifth block, in five starts of five, and no log said why.

**Cause.** CometBFT keeps each pair of conflicting votes until it expires. It then deletes them while it iterates over its store, for which we gave it a `MemDB`. That iterator holds a read lock until all but 64 items have been taken.
So with more than that, the delete waits for ever, inside consensus's own lock. One hostile member of four made too few in our trial, but nothing stopped it from signing 200 votes for one step. Every release has this. A restart clears it, until the member does it again.

**A wrong guess.** We first thought that members one block behind would refuse a liar's second vote, and so never catch up. A test of that passed unchanged: CometBFT handles it. A dump of goroutines showed the cause.

| option | verdict |
|---|---|
| a store that keeps nothing | The pool also has a list, which it trims only by what the store gives back. That would grow for ever |
| the ledger's own database | A liar could make every member write to its disk |
| **iterate over a copy** | Taken |

**Tests.** `TestManyConflictingVotesStopNobody` hung before. The run is now the trial `two-hostile-members`. It passed once: no violation in 13,680 checks, and none of 98 moves was mistaken. Its members also lie that a move would wait an hour.

## 3101: a keeper that saved nothing kept its place

A keeper is given time for each byte that it is sent. Until it saves, each parcel repeats the last, and every new block earned it time for the whole parcel again. Forty blocks of 100 KB bought 40 s, where 2 were meant.
Nobody is told their new home until keepers have saved it, so three with full disks could have held up a wave. Only the growth of a parcel now counts. This was found by reading, and has a unit test.

## 3102: members could differ unseen in what moves had done

Since bundles are applied after the digest, only counts covered them. Two states that had put the same people in different homes gave the same digest. The state now keeps a running hash of each move's home and of the relays that changed, and the next digest includes it.
That is stricter than before the pipeline, when movers' homes were in no digest either. It adds 32 bytes to a snapshot. We know of nothing that makes members differ so.

## 3103: an idle connection kept the room of its deepest queue

A lane's queue was emptied by slicing, so its array lasted as long as the connection. That is 56 bytes a request, outside every bound. It is now dropped.

Floods did not get deep. 32 connections at a time sent 7.7 million false moves of 670 bytes in about 18 s, and the member peaked at 197 MB before the change and 138 after, from 118 and 86. It refuses them as fast as it reads them.
Full lanes would take about 0.8 GB, by arithmetic. We did not bring that about.

## The live relays that were replaced

**The logs** point to one machine. Its two processes held all the relays of portals 2 and 8. Those two portals alone warned that too few relays answered, and only those processes had registrations that were never saved.
But half of the successors came by about 18 s, so 2901's guess of the 20 s rule is wrong for most. The rule for silence fits.

**In small,** 1,000 real relays ran in four processes. One shared a core with busy loops during a wave, and the portals printed their evidence at each verdict.

| its share of the core | relays gone or given up | the shortest silence before one |
|---|---|---|
| 12 loops, at the same priority | 0 | |
| 10 loops, at nice 5 | 1 | 8.6 s |
| 8 loops, at nice 10 | 101 | 5.6 s |
| 4 loops, at nice 19 | 213 | 5.8 s |

The last three gave the same warning, unsaved registrations and "wrong" answers as the cluster. No relay of another process was touched. So the judge, which takes every relay to be live, was wrong here, and the portals were not.
For the cluster's ten that is an inference, since their evidence was not recorded. Loss of packets was not tried: this kernel has no `netem`.

## What held

- **Seating.** 208 random walks placed 598,376 people, with deaths, returns, doubt and new epochs. Every result and snapshot equalled that of the code before the crowd's fits. 832 frozen snapshots were unchanged after further moves and collections.
- **`Regranted`.** In those walks 30,654 changes were not endorsed again, and no relay's seats changed without that.
- **A member that is wiped at the peak** of 30,000 moves: all moved, with no wrong answer. The generator was 1.1 s late, so the times say little.
- **Crashes in mid-wave,** with a snapshot every 2,000 moves. Among seven members and 1,000 moves a second, one was killed, one put on an old disk, one paused, one wiped, and then all were killed. In two runs none of 3.9 million answers was wrong. The second compared the members' last two snapshots, and all seven were equal.
  But **3,423 and 2,417 of 45,000 gave up** after 40 s: for 20 s or so after all had restarted, few were served. Both runs were void, since the generator was over 2 s late beside other tests. We did not show that this is the only reason.
- **Paying.** By reading: the ledger judges a queued move when it applies it, so a successor still stops it, and the client offers the same voucher again. Someone whose relay comes back can still be moved, as in limit 323. A queued move now outlives its last sending by up to 20 s, not 10, within that limit's 30.
- **`welcomeAgain`,** a member's word on the wait, and `clients/waits.go`, by reading. That ends a wait when a move is decided, so its histogram leaves out the witnesses' save and the registration.
- No test of the council became looser. One of the keepers lost an argument with 3101.

**Not tried:** an amendment or a restore in mid-wave, which were only read; a member that sends conflicting votes without end, each of which costs a line in the log.
