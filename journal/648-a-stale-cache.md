# 648: A stale cache seats a replaced relay (open)

**How it shows.** A portal crashes, and its relay fails over. The sibling later finds the relay gone, and it is replaced. Then the council stops, the first portal starts, and the relay returns to it.
It is given its old grants, and registers beside its successor until the council is back. An old disk has the same effect, and so has a [read-only](638-a-read-only-portal.md) one.

**Found by** someone unnamed. Who found it was not recorded.

The seat is still its own, and everyone in the home was entitled to its address. But a client that never looked it up can now learn it while the successor works.

**The cause.** Without the council a portal goes by its cache, which cannot show what happened since it was written.

**Why there is no fix.** In one run the relay was replaced while the portal was down. In the other the council stopped first, so it was not, and it is its home's only relay.
The disk is the same, the relay was out of touch in both, and the council and the sibling are down. The first run forbids the grants, and in the second `recovery` demands them.

The replicas can tell those runs apart, if they hold the successor's registration. But they cannot hide the older term for that. In a third run the successor died just before the council stopped,
and the relay was given its home again, with the term that it had. The successor's registration is still live, so all looks as in the first run until that is renewed.

**Left to try.** A replica could hide a relay once a higher term has been renewed after it. That would shorten the time to about one renewal, and would not close the gap.

**The test.** `TestBugAStaleCacheSeatsAReplacedRelay`, an expected failure.
