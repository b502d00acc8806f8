# 1446: A router that keeps changing its port stalled its people for 30 s

**Found by.** Two live runs of three.

**First tried.** On the fake clock, ten changes 12 s apart held no page for over 12 s, in seven runs. On real processes behind Linux's NAT, eight changes 12 or 15 s apart stalled nobody for over 4 s, or 5.8 s if the uplink was cut too (four runs). Nobody paid.

**Cause.** It showed once the person's round trip was 0.3 s and the changes were 6 s apart. Even changes stall each connection at about the same size, which the client took for a line that freezes. A braid needs a call for each strand, is given longer to answer, and shows that its relay serves only by lasting 15 s. Whether the two live runs had this cause is not known.

**Fix,** in part. For 30 s after two receipts in a row have named different ports, a stall brings no such guess.

| a change every, for two minutes, on the fake clock | before: longest page, and runs that paid | after |
|---|---|---|
| 6 s | 12 to 23 s, 5 of 12 | under 12 s, 0 of 12 |
| 4 s | 23 to 51 s, 2 of 6 | 12 to 33 s, 6 of 6 |

**Open** at 4 s. Noticing the stall and two dials then take nearly all of that, so no connection lasts, and the person leaves. More of them now do, and sooner. Not counting the receipts of those 30 s as evidence changed nothing, and was undone.

**Cost.** On a line that does freeze, a first braid can come 30 s later.

**Tests.** `TestARouterThatKeepsChangingItsPortStallsNobodyForLong`. `TestNorDoesOneThatChangesItEveryFourSeconds` is marked.
