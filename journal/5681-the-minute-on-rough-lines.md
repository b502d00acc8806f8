# 5681: the minute on rough lines

**Problem.** On a slow line that loses packets, a blocked relay can be kept for over a minute (bug 410). Earlier entries blamed restarts, which forget the evidence, and proposed to keep it in the wallet.

**How we looked.** We put all the hardships together. A third of relays are behind NAT, and the line has a round trip of 0.3 to 1.2 s and loses 3, 7 or 12% of packets. It drops out for 1 to 4 s, after every 8 to 28 s. The lifeline is up to 4 s further away, and the app is restarted every 30 s. That is `roughWorld`, in `internal/ask/client`.
Whole networks on the fake clock had nearly the same faults, with 1 to 7% lost. There 2 people of 120 took over a minute to pay, both behind NAT, and the median was 14.6 s. We read every step of three slow ones.

**What they showed.** After one late ping the client turns to the lifeline. Each of the nine controls that it sent there failed. Each held up all trials for 4 s, and counted as a setback, which raises the evidence that is needed.

| stayed for over a minute, of 2,000 simulated | restarted every 30 s | every 15 s |
|---|---|---|
| before | 42 | 243 |
| failed trials are kept in the wallet | 43 | 220 |
| **controls keep off a slow lifeline** | **22** | **213** |
| both | 23 | 193 |

The rows without the wallet are of the same program, with its saved trials wiped at each launch.

**Chosen.** A lifeline is slow if its last control failed, or before any if its dial took over 3 s and six round trips. It then gets a control only after two of the gateways' have failed in a row. The rule for paying is as it was.
A gateway that answers late on purpose gains nothing, by reading: the usual round trip is the quickest of six, so one ping in six is prompt. The tests of uneven and mute gateways pass, with a quick lifeline.

**The wallet lost.** Its code is in 622f1c98. It kept the weight of the last launch's failed trials, and counted that for a minute if the portal's run was unbroken and no dial had been answered. It cost no voucher in 6,000 launches with a sound relay.
But a launch that runs out of time is seldom short of weight. It has spent its time on a gateway's handshakes, the fault's 5 s, one good trial after those, a fact and the move. We would not carry the 5 s or that trial across a restart: two passing faults would then add up to a payment. What is left gained nothing at 30 s and a tenth at 15, for a new section of the wallet and a second source of evidence.

**Also tried.** Behind NAT, taking a prompt receipt for a control. That left 19 where there had been 22, in another 2,000 worlds, and was dropped.

**Not tried.** Taking what the lifeline delivers for a trial's control. It already shortens a lapse. But bytes that arrive show only that the way down works, and a dial needs the way up.

**Left.**
- Behind NAT each trial needs STUN, a call and a ping in turn, all without loss. To have an open dial repeat its flight with each control would make that one exchange.
- The marked test of 410 fails as before, in 8 of 2,000. In the three worlds that were read, one handshake or question was stuck for 15 s or more. The simulated client has one gateway and no second try, where the real one has both, so this may overstate it.
- Bug 2265 is in 4 of 8,000 worlds. In the three that were read the relay gives scraps, so trials play no part.

**Tests.** `TestASlowLifelineIsGivenNoControlWhileGatewaysAnswer` fails without the change. `TestRestartsOnARoughLineSeldomCostAVoucher` counts payments in the same worlds, with a sound relay and twice the loss. `TestABlockedRelayIsLeftWithinAMinuteOnAnyRoughLine` is marked.
