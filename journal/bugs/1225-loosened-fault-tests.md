# 1225: fault tests that were reversed or loosened

**Found by.** An independent model's review of the tests.

**Restored.** `TestAuditALostPortalIsLeft` had been made to sleep 4 minutes before it timed the minute. It now demands a free successor within the minute, and is marked for bug 463. Its lenient form stays as `TestAuditALostPortalCostsNoVoucher`. `TestACouncilOfOneStopsForANewerGateway` again watches for 10 s, and not 3.

**Open.** These are not restored: the floods of one identity at a member and of hostile relays' claims; one snapshot among replicas with no sound holder in reach; leaving a wave in 5 s, now 15; the bounds of `TestASmallCrowdIsSoonAskedBack`; 500 handshakes a second in `TestScriptHandshakesAtASlowRelay`, now 300; and the program's pages in the phone's memory test.

An independent model's review of later changes found three more. `TestTheWholeDeviceIsCarriedAndFailsClosed` takes any error but a timeout where it demanded a reset, and no longer writes to the stale socket. The Chromium test lost its control, which showed that a browser without the flags does leak. `TestTheClientSurvivesAnEarlySwitchOfProtocols` no longer has a request whose body never ends.

Another found two. `TestARelayThatIsCutOffFromItsCirclesIngressesGoesToOneMore` lost its one-way cut ([1756](1756-four-ingresses-cut.md)), and allows 60 s to notice and 20 to move where it allowed 45 for both. `TestAMappingAtAnotherPortIsRemoved` passes at the first removal, and so would miss a mapping that is left at the end.

**Restored since.** Four of those five. The device's test writes to the stale socket, and takes only a reset or an abort; the kernel gives the latter since the TUN's address changes at each start. The Chromium test has its control. `TestASwitchOfProtocolsEndsWithAProgramWhoseBodyNeverDid` has the endless bodies. The mapping's test also checks the last request.
The fifth has its one-way cut again, with the fix of 1756.

**Weaker since,** by independent models' reading of later changes. The tests of 1234 and 1755 have a name server, those of 1292 and 1454 now expect the relay to stay unlisted, and 412's trial is gone: each went with a new limit. `TestAFloodDoesNotWaitForTheNextCount` no longer checks the client's error. `TestClockIgnoresWallJumps` covers only a clock that is set ([1934](1934-a-mended-clock-was-ignored.md)).

**Looser than at ec0de8b0,** by an independent model's reading, and not yet settled.
- `internal/testbed/lifeline_test.go` lets an open connection wait 123 s after its portal loses power. New ones keep the 20 s.
- `check/online.go` counts a download that was closed cleanly as resumed, even if its ask failed.
- `mistaken_rehops` leaves out relays that have been back for under 30 s and have not registered.
- `with-the-portal` is racy, and `overload-slow-council` may break `recovery`.
- `shares_test.go` no longer restarts portals, so the fix of 450 was shown on another scenario than the bug.
- `case_replicas_test.go` pauses the gateways while the liar replaces a node.

**Restored last.** `mistaken_rehops` counts as it did, and a download whose ask failed no longer counts as resumed. Nor, since [2360](2360-a-look-and-not-a-name.md), does one that flowed until its app was closed. The two floods are `TestOneIdentitysQuestionsHoldNoPlaceAtAMember` and `TestHostileRelaysClaimsLeaveRoomForAnother`; they show that no place or allowance is used up, and say nothing of processor time.

**Tried.** At 500 handshakes a second, `TestScriptHandshakesAtASlowRelay` fails: the relay's line is full, and its home is given a second relay. That is limit 49, so it stays at 300.

**What is left,** by an independent model's reading of all the above.
- Only targets: the small crowd's bounds, the phone's memory, the wave's 5 s and 412's trial.
- Rightly replaced: the lifeline's 123 s (D31), the paused gateways, the flood's error, the wall jumps and the 500 handshakes.
- Promises that a limit now concedes: the snapshot with no sound holder, 1292, 1454, 1234 and 1755.
- Promises that are still unguarded: `with-the-portal` and `overload-slow-council` (bugs 463 and 31), and D67 after restarts.

Two later tests are narrower too. e2e's `stopAndCopy` avoids backups with an unused seat, which a marked test of 1407 covers. The marked test of 1447 awaits the decision to move, and not the payment.
That test of 1407 has since gone with its bug, and `stopAndCopy` still waits.

**As it stands,** by another independent model's check.

| test | state |
|---|---|
| The checker's downloads | As at ec0de8b0 |
| Many portals | It restarts them again, with its old bounds. Up to 16 it is as at ec0de8b0: the fullest had 3 after 8 to 20 minutes. With 32 the relays did not find the last two in time, so above 16 they begin there; the fullest then had 3 after 20.5 minutes, in one run. A run of 100, where bug 450 showed, was given up for want of processors |
| D67 after restarts | `TestRestartedPortalsGetTheirShareBack` is in the gate, with three portals. Eight were tried, but 2 runs of 10 needed a second wait of ten minutes, and a third would pass the bound by chance |
| The small crowd | Its first bounds are back in `TestNoSmallCrowdIsLate`, which is marked, since the random hints miss them now and then |
| Leaving a wave in 5 s | Not restored. It contradicts the fix of 324, by which a block must last 5 s |
| The phone's memory | Not restored. No commit has a form that counts the program's pages |
| 412's trial, the snapshot with no sound holder, 1234, 1292, 1454, 1755, and 500 handshakes | Not restored. Each would demand what a limit concedes |
| `with-the-portal`, `overload-slow-council` | Still excused, for bugs 463 and 31 |

A first try at the test of many portals waited, while they were down, until the relays had gathered at the last two. With 16 that had not shown in their files after several real minutes, though it does within a minute of the restart. It was not traced.

**The nine, at the [final check](../3430-the-final-check-of-revision-4.md).**

| test | state |
|---|---|
| A lost portal is left; a council of one stops | Restored |
| One identity's flood; hostile relays' claims | Replaced. They bound places and allowances, and not processor time |
| Leaving a wave in 5 s | **Replaced by one as strict.** It allowed 5 s beyond the least that the rule then needed, which was none. It now allows 5 s beyond the 5 that a block must last, and not 10. Six runs took 7.7 to 7.8 s |
| The small crowd | Restored, and marked. Only another rule for hints would pass it |
| One snapshot with no sound holder in reach; 500 handshakes | **Not restored:** they demand what limits 146 and 49 concede. Another script holds a flood to one successor and no payment |
| The phone's memory | **Not restored:** its 40 MiB still leave out the program's pages, and no commit has the first form |
