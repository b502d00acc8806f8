# 921: What eight replicas leave

Each of these is argued to be a limit: two runs look the same to every honest party that must act, and need different answers. None of the arguments depends on the number of replicas.

## 146: every holder in reach lies or has gone back

In one run a majority restarts with sound disks, and the other replicas, the relay and the council are out of reach. P1 demands an answer. In another a later write was saved, and those of its holders that are in this majority are on snapshots that leave no trace, or lie.
Nobody in reach knows of that write. A design chooses only how many such holders it takes: twice the quorum less the shard, which is now two. With an odd number of nodes and a quorum of a bare majority, it is one.

`TestAWriteThatSnapshotsHideIsBackWithItsRelay` and `TestSnapshotsUndoAWithdrawalOnlyUntilItsLeaseEnds` bound the harm.

## 100: too many lost disks

Restarts no longer cause this. In one run five disks are lost that held only what the other three do. In another they had also saved a withdrawal or a successor. With the relay or the council away nobody can tell, so the lookup is refused until those leases have ended.
The same goes for three down and one disk lost, if one of the other four may lie. Giving that up would answer this case, and bring back bug 86 in it.

`TestLostDisksAndNoRelayStopLookupsForALeaseAtMost` bounds the harm.

## 147 and 148: a replaced relay is listed

The harm is that a home can learn two working relays. No design that keeps P1 prevents that. In one run a relay is dead, and in another it is cut off and returns just after its successor has registered.
Both need the successor, and P1 keeps the first listed until its lease ends.

These two bugs change only when that lease began. A relay returns through a portal that has no council and an empty or old disk. In one run it was never replaced, and must be listed. In another a successor was chosen, and has yet to register.
Once that has, the replicas give the first no further lease, and with eight one liar cannot change that.

One design does tell these runs apart: the council could save a revocation at the replicas before it seats a successor. That puts a shard on the path of every replacement, and a home whose shard is down would get none. It would still leave both relays listed for a lease. It was not built.

`TestAReplacedRelayThatAnEmptyPortalSeatsGivesWay` and `TestAReplacedRelayThatAStaleCacheSeatsGivesWay` bound the harm. They replace two expected failures, which demanded that the relay never register.
A successor that is late for a new epoch can lose the same race again there.

## 213: a dead portal's relays, with the council down

In one run the portal and the council are dead. In another they are beyond a partition, have given the relay up, and are giving its successor to the clients on their side. The relay, the sibling and the replicas see the same.
Listing the relay is right in the first. In the second it shows the home two working relays for as long as the partition lasts, and not for one lease. A wait is better than that.

This assumes that a home gets its successor even while its shard is out of reach. The revocation above would remove the limit by giving that up, which leaves people with no relay after one fault, to spare them a lookup after two.

`TestTheRelaysOfADeadPortalServeOnAndAreListedOnceAnyoneReturns` bounds the harm, and `TestASiblingBeyondAPartitionSeatsNoReplacedRelay` is the second run.
