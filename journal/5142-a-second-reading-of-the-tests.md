# 5142: A second reading of the tests that changed in revision 5

A model that wrote none of the changes compared the fault tests and checkers of 259a0610 with those of 8d042435. Where a figure is given, it ran the old demand on the new code, or planted a flaw to see whether the test still notices. The rest is from reading. No end-to-end test or trial was run.

## Looser, with no change of promise that requires it

| test | old | new | what was found | the smallest change that restores it |
|---|---|---|---|---|
| `TestAFloodOfResetsLetsHeldRequestsFinish` | 1,152 requests are begun and reset at once, and a held one must finish | 1,280, with a sleep of 1 ms after each | **The sleep hides a failure.** With the old burst the connection is closed and the held request lost in 6 runs of 20, against none of 20 at 259a0610. [4562](4562-back-to-net-http.md) does not list the sleep. The harm is small, since only a client's own connection now speaks HTTP/2 | Delete the sleep. Then mend the door, or mark the test as an open bug |
| `TestAPeerThatDoesNotReadKeepsFewGoroutines` | A peer that reads nothing keeps at most 32 goroutines, with 8 places | Gone. One successor's peers read their sockets, and the other sends only pings | The old case, ported, keeps **137,** in 5 runs of 5. All are gone 2 s later. 4562 does not list this | Put the case back. If 32 cannot be held, state the new bound, and demand that and none after twice `resetWait` |
| `TestARequestsBodyIsDroppedBeforeItsReplyWaits` | A waiting reply does not keep its request's body | Gone, with no successor | By reading, the body is still let go, but nothing checks it | Send large bodies whose replies are not taken, and bound the heap |
| `TestAFloodOfFramesEndsItsConnection` | Each of six floods ends its connection | Only continuations must. The rest must keep no goroutine | The other five are now borne without end. 4562 gives a reason, but no document states the change | Close a connection after 3,072 frames with no reply, in `awaitTurn`, and demand `closed` again. Or list it as a limit |
| `TestASilentPeerIsHungUpOn` | A stalled request loses its connection after a minute | It loses its stream then, and its connection 1,000 s later | In 4562, and in no document. An idle connection could already stay that long | Close the connection at that timeout, or state it |
| `TestStreamsAreBoundedEvenIfTheyAreReset` | Closed within 2 s, with 512 jobs | Within 6 s, with 128 | Stricter in jobs, and looser in time. In 4562, and in no document | Make `handlerWait` under 2 s, or state it |
| `TestTheCouncilsAnswerEndsALapse` | 5.5 s | 8 s | The new rule on gaps does require 7.8 s here. But **the test no longer tests its name:** with `covered` always false it still takes 7.8 s and passes, where the old test failed | Add the same case with a hint of 1 s and a bound of 6 s. That takes 5.7 s, and 6.2 with the flaw |
| `TestAClientDecidesSoonAfterABusyGatewayRecovers` | 9.5 s | 11 s | The same rule requires 9.8 s, in one world of 400. The other 1.2 s are spare. It does still catch that flaw | 10 s |
| `TestABusyGatewayAddsOnlyItsStallToAFaultsTime` | A stall adds 0.5 s at most | It may add its whole length | Six cases of eight add nothing, and two add 1.6 s. The flaw adds up to 2.4 s, and passes | 0.5 s, but 1.7 s for stalls of 2 s or more from 1.3 s |
| `TestAStarvedRelayCostsNoVoucher` | Nobody pays, though the relay does not say that it drops | It says so. The old form is marked as racy | 1 world of 250 still pays (open bug 5120). It is declared, but the old form would now be skipped even if all 250 paid | Mend 5120. Until then, fail in other words if more than one pays |
| `TestADevicesEmptyPacketsDoNotHoldTheGate` | Expected to fail: keep-alives are uncounted at once | The gate may stall 25 times, of 50 if it counted them all | The new measure is the better one, but it would pass with half of the bug back. It stalled 0 times in each of 35 runs, on an idle machine | Allow about 5 |
| `TestRelaysUpdateAtSpreadOutTimes` | The last restarts within 2 minutes of the spread | 4 minutes, and relays learn of the release by themselves | The old demand holds in 20 runs of 20 if they know of it from the start, as they did | Put the release in their memory again, and go back to 2 minutes |
| `TestABlockedAddressCostsAStrictLineNoOtherRelay` | Three first homes, with no or one blocked relay | The filtered home is left out | With none blocked it now costs one relay, as limit 1892 says. With one blocked it still costs exactly one, and that is no longer checked | Keep all three, and expect 1 for the filtered home with none blocked |

**What was done.** The burst of resets is back, marked as open bug 5141. The peer that does not read is back, with a bound of 144 goroutines and none after 2 s: 32 cannot be had from package http. protocol.md states the three changes of the door. The relays' test has its old bound. The household's keeps its 25: with 5 it failed the gate, having stalled 12 times under the race detector on busy cores, and it needs a measure that does not depend on load. The test of a request's body has no successor yet.

## Looser, as a stated change of promise requires

| test or checker | what changed | where it is stated |
|---|---|---|
| `check/lines.go`, and its test | A border that drops TLS is a reason to leave a relay on `tls`. Leaving one on `tcp` is now tested to be a violation | `vouchers` in promises.md, and carriers.md |
| the trial `lost-tls` | One voucher each, where it allowed no move. That is the bound of `lost-udp`. Its other terms are the same | the same |
| the tests of the plain way, and three of strict lines | The person first agrees. Their bounds are the same, and new tests cover someone who does not | carriers.md |
| `TestWish` | It no longer avoids `tcp` after a filtered `tls` | carriers.md |
| `TestOneGatewayCannotVoidTheVouchers`, `TestOneMemberCannotVoidTheVouchers` | A refusal, and then `--vouch`. Both still demand that nothing is lost, and a successor | promises.md, and the operator's guide |
| `TestNoRelayIsGivenUpForOutagesFarApart` | One case of four is inverted: the relay is kept. So it is stricter about sound relays, and looser about the minute | Open bug 2265, which keeps its marked test. [4416](bugs/4416-outages-far-apart.md) has the trade |
| the transcript `all-silent`; `TestAVerdictOutlastsAWaitForTheDiskButNotAPause` | Only a relay that someone asks about is given up at the bound | protocol-relay.md |
| `TestAClearCaseTakesEightRequestsAtMost`; the client's transcripts | Eight requests for six, and about 0.55 s more for a round. The 8 s are kept | protocol.md, and limit 324 |
| `TestHardlyAnyoneIsSentToTwoBlockedRelays`; the tests of deserted homes | Late arrivals get two full rounds. The shortcut is deleted | limit 412 |
| the three tests of a blocked volunteer | Several people must leave, and not one | protocol.md |
| five tests of a home that can be given nothing | They first bar sharing, which is a new last choice. Their demands are the same | [4762](bugs/4762-no-reserve.md) |
| `TestHAProxyPassesRequestsOn` | HTTP/2 only under a pin. It has a new case for HTTP/1 | protocol.md |
| `TestAFrozenLineIsResumedAndCostsNoVoucher` | The warning may take 20 s, since it now needs a trial of 15 | Only [4052](bugs/4052-a-stall-was-called-a-freeze.md). No time had been promised |
| `TestAReleaseThatWasSeenIsRemembered...` | An older release that is on offer is installed, since the old demand was itself a stall | [4374](bugs/4374-a-withheld-release.md) |

## As strict, or stricter

| test or checker | why |
|---|---|
| `cutTwice` | Both of its worlds still take the relay for frozen. With the bound on that patience removed, the test fails, as the old one did. It no longer checks that premise itself |
| `TestQueue` | Only the drawing of stamps changed. Their order and every demand are the same |
| `TestNobodyPaysByMistakeInADesertedHomeOrBehindNAT`, now part of the random worlds | About 125 worlds behind NAT for each promise, where it had 100, and more promises. The old four pass on the new code |
| `TestEveryoneGivesAFaultItsTimeToPass` | Nobody may hurry any more |
| `check/restores.go` | It excuses fewer losses |
| `restoreAll`, and `--lossy` elsewhere | A loss was signed unasked before. `restoreAll` now demands the refusal first, and no whole restore is given the flag |
| `TestOldDepositsDoNotVouchForALostLog`, `TestNoOperatorSignsAnOriginThatCutsOffOneMembersBlocks` | The refusal must hold even with `--vouch` |
| a second restore of one backup; pruning; a log's stamp | Each successor demands that less is lost, or tries more kinds of damage |
| `FuzzHTTP2`; the scan; a request in tiny pieces; a bad or slow request | The same cases and some more. 400 and 431 take the place of resets |
| the exit's tests | Sites must now answer, and a mute exit must be found dead. The two lookup tests, and two others, passed 20 runs of 20 without the new offset of 1 s, as they did at 259a0610. It shifts no bound |
| `TestThoseWhoOutliveTheirRelayKeepItsCarrier` | Another way to deny the home a successor, and the same demand |
| the relay's tests of its stalls | Shorter stalls must now be told |
| the household's ration and pages; the tests of `--tun` | The same demands, with a confirmation, more signals, and a script's refusal |
| the other tests of updates and releases | Two servers cannot hide a release, nothing is fetched directly unasked, a full disk has two forms, and the flooded gateway's test is no longer marked. The tests of going back were replaced by wider ones, which were read only by name |
