# 751: A stranger's questions close a region that its relay has opened (open)

**How it showed.** Four of seven replicas lost their disks, and the relay's word opened its region again. A stranger sent each of them 4,100 unsigned questions about random regions, and then one every 3 s.
Every lookup was refused for over a minute, until 5 s after the stranger stopped (B1, D3). That was so in two runs of two. With only the one question every 3 s, none was refused.

**Found by** a tester of the fix of [bug 240](740-an-asking-relay-is-hidden.md), with which it came.

**Cause.** `asked` never forgets, so once it is full each question about a new region renews `awaitAll`. That closes every region, even those that are assured.
It can go on for as long as the replica is catching up, which is up to 11 minutes in [bug 100](600-restarted-replicas-with-no-relay.md).

**Test.** `TestBugQuestionsCloseARegionThatItsRelayOpened`, an expected failure.

**Left to try.** Let `awaits` spare an assured region, whose relay has written and whose other seats are empty.
