# 524: A pause does not put the time back

**How it showed.** After most members' machines were paused for 90 s, the network's time was behind for hours, so expired leases counted as live. A start
with a slow clock did the same, by the length of the stop.

**The cause.** Members took the time of the largest group, and only ever crept towards their wall clocks.

**The fix.** A pause loses time and nothing gains it, so every doubt is settled forwards.
- A member steps to any time that enough members to include an honest one have reached.
- If most wall clocks step forward, members give no time in their replies, but go on deciding. If the clocks are not mended within the length of the step, or 30 s, they follow.
  Over three days takes ten minutes, since the step cannot be taken back. The wait is why `found-542295664`, whose clocks are all ahead for 5 s, still moves nothing.
- A member saves its steady clock in `data/time`, so a restart without a reboot loses no time, whatever the wall clock says. After a reboot, a council whose wall clocks
  are before its last block, or over three days after it, waits ten minutes for them.
- The time can now be ahead of the wall clocks for long. Members keep that lead, and save it, so that a later pause or stop still shows.

Nothing on the wire or in the ledger changes, so this needs no switch.

**The tests.** `TestBugAPausedMajorityPutsTheOthersTimeBack`, and those in `clock_step_test.go`. `TestTheTimeCatchesUpAfterMachinesWerePaused` allowed 101 times the
pause, and now allows the pause and a second. `TestEpochsGoOnWithWrongClocks` demanded that three of four members ignore a lasting step forward, which is what a pause
looks like. It now steps them back by as much.

**The cost.** Up to 30 s without the council's time after a pause, and ten minutes without the council after a reboot that follows a stop of over three days. If most wall clocks
really are ahead for longer, leases end early once, vouchers age by the step, and the time stays ahead.

**What remains.** A council that is paused or rebooted, and whose wall clocks then hide some of the time lost, sees just what it would after a shorter absence.
It is behind until they are set. Portals that ran on could tell it, and do not: `TestBugAWallClockThatHidesAStopPutsTheTimeBack` shows that, and is marked as expected to fail.
Nobody can tell if they stopped too, as on one server. To believe them would let portals put the time forward for good, and no share of them is assumed honest, so it has not been built. If it had a lead that is less than the time lost, it loses the lead, since that looks like clocks being mended.

**Attacked.** One liar could move the time by way of the lead ([613](613-a-liar-and-the-lead.md)), and the saved time outlived a restore ([614](614-a-restore-undoes-a-jump.md)).
