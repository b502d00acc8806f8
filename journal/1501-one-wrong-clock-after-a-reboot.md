# 1501: One wrong clock stops a council that reboots with a member down

Found by an independent model's test of the core, under wrong clocks together with other faults. The bug is open.

## How it showed

The guide says that a minority's wrong clocks change nothing, that three members of four are enough, and that the council goes on at once after any outage if half of the portals ran on.

1. Run four members, two gateways, two portals, some nodes and some relays.
2. Kill the members, and leave all else running.
3. Start three of them under a new boot ID, as after a power cut. Give one a wall clock that is two minutes fast.

No newcomer was served in the 40 s that each run waited. All three said "too few members agree on the time" at `/healthz`.
`council_clock_skew_seconds` was 0 at each, the wrong one too, so nothing showed whose clock to mend. The council went on within seconds of the fourth member's return.

The programs were unchanged, and separate processes. The wrong date was given to one process, in its own copy of the vDSO.

| members up | one clock is wrong by | runs that failed |
|---|---|---|
| three | +1 hour, +2 minutes, -2 minutes | 3 of 3 |
| three | nothing | 0 of 2 |
| four | +1 hour, +2 minutes | 0 of 2 |
| three, of which only the wrong one rebooted | -2 hours, +10 days, -57 years | 0 of 3 |

`TestOneWrongClockDoesNotStopABareThresholdAfterAReboot` shows it in package `nettime`.

## Cause

`Clock.start` in `internal/council/nettime/nettime.go` returns `Starting` unless the wall clocks of a majority of the roster agree within the slack, which is 30 s by default. With one of four down, that takes all three.
It consults the portals, and the operators' confirmations, only after that test. So by the code the wait has no end, and `confirm-time` does not help.

## Likely fix

This is untried. If the wall clocks do not agree, but the portals vouch for a time, begin from the wall clocks of enough members to include an honest one, provided that they agree with the portals.
While a member has no time, have `/healthz` give each member's wall clock against its own.
