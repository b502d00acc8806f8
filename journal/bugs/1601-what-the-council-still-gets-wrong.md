# 1601: what the council still gets wrong

An independent model's review of the code and of this journal listed these, but for the last two, which fixes left over. No fix was built for any, so the reasons are arguments, which nobody else has checked.

| bug | what goes wrong | why it is open | test |
|---|---|---|---|
| 1321 | With one gateway of two and one portal of two down, no successor gets its grant | If two of four may save, a restart must hear all four to outvote one liar. A fifth witness avoids it. | [marked](../../internal/testbed/half_down_test.go) |
| 1411 | The limits on relays in a prefix are counted for each portal, so more portals let one /24 enrol more | Tags under a shared key would let one stolen portal and one member list every portal's prefixes. | [marked](../../internal/portal/enrolment/shared_prefix_test.go) |
| 1413 | The council's shared keys never change, so a threshold of any past council, or an old disk of a grown standalone, can open every relay's address | New keys need new home keys at every client. | [marked](../../internal/council/state/open_test.go) |
| 1418 | A council that reboots with clocks up to three days fast, and no portal that ran on, keeps that time for good | At the reboot it looks like an outage. Going back later would revive leases. | [marked](../../internal/council/nettime/outage_test.go) |
| 1419 | If members' clocks hide a stop while nodes ran on, lookups are refused until the clocks are set, or for fifty times the stop | A node that lowered its floor would serve expired records. The test shows the floor only. | [marked](../../internal/proto/timebound/open_test.go) |
| 1420 | A network that was off for over three days decides nothing until its operators confirm the time | It looks like bug 1418 with a larger error. | [marked](../../internal/council/nettime/outage_test.go) |
| 1426 | Data put back from a backup of hard links, or copied off Linux, is not noticed to be old | Such a file is the original. Its time of change would tell, but taking the backup changes that too. | [marked](../../internal/host/linked_test.go) |
| 1430 | A home on a part-time relay has grants for 6 to 12 hours of a council's outage, not 72 | Longer grants would use up a home's seats in days. | [marked](../../internal/seating/open_test.go) |
| 1432 | One member can hold up a change of members until an amendment removes it | Fewer pledges could seat a council that cannot sign: see entry 520. | [marked](../../internal/council/state/open_test.go) |
| 1434 | People pay for a dead relay if their home is out of seats or budget, or is retired | Five seats are P3's bound. The test shows that case. | [marked](../../internal/seating/open_test.go) |
| 1216 | Two void runs with starved servers returned expired registrations | Not shown, and not run again. The history blames a pause of the whole machine, for which `TestAPauseWhileAskingCannotTurnBackTheClock` and `TestTheTimeCatchesUpAfterMachinesWerePaused` now exist. That is not established. | none |
| 1427 | Four faults were each seen once and never explained, among them two identities lost in a void trial of a restore | Not shown, and not run again. A home without its registration is what `giveHome` answers if `awaitRegistration` finds none in time. The other three were not looked into. | none |
