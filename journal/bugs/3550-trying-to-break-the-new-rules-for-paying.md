# 3550: Trying to break the new rules for paying

**Aim.** Four changes to the client's rule: [a busy portal](../3310-a-slow-portal.md#a-portal-that-is-only-busy), [dials that have not left](3220-dials-that-never-left.md), [an answer before a block](3221-an-answer-just-before-a-block.md) and [late answers behind NAT](3084-late-answers-behind-nat.md). "Old" is fee3cec7.

## 3551: a portal's stall was added to a passing fault (fixed)

**How it showed.** Behind NAT, a portal stood still for 0.5 to 2.5 s, which is too short to end its run. Then the client's path failed for 4.5 to 5 s. In the simulation 132 of 500 people paid, with old and new code alike. Nobody did on an open port.

**Cause.** The 5 s ran from the first dial, whose call the portal was holding. A portal's stall counted as an explanation only if a young connection had stalled, or a dial had got past the relay.

| option | verdict |
|---|---|
| Begin the 5 s at the first receipt, always | Every block behind NAT would take a call's round trips longer |
| Begin them again at each of the portal's stalls | That is what made people decide at 13 to 18 s |
| **After a stall, begin them a round trip after the first receipt at the latest** | Taken. It costs nothing at a prompt portal |

**Test.** `TestAPortalsStallIsNotAddedToAPassingFault`, in which 123 of 1,000 paid.

**That was not all.** On real processes 26 people paid before it, and 4 after, in a run that a full machine made void. The three that were read had paid too soon for the new rule. The likely cause, which the simulation then showed, is that no fact tells of a stall from before the portal's run.
So if the first receipt took over five round trips, the 5 s also begin no sooner than a round trip after it or the run's start. In `TestNorIsAStallFromBeforeThePortalsRun` 20 of 2,000 paid, and now none. Four round trips also caught an ordinary launch, and cost it 0.25 s.

**Cost.** In a small `lost-udp`, where receipts are late by design, the median wait went from 11.7 to 12.0 s, and p99 from 13.1 to 13.8 (one run before, two after).

## 3550: dials that never leave held someone for ever (fixed)

After a puzzle or a failed move, one more dial must fail. One that is never sent is never overdue, and that held even when doubt was over. It took an earlier failure in the record, such as a young connection's stall, and came with the fix for 2963.
Once doubt is over, such a dial now gets 5 s to leave. By reading, only an app's own `DialUDP` that hangs can do this: TCP reports before it dials, and behind a proxy UDP fails at once.

**Test.** `TestDialsThatNeverLeaveHoldNobodyPastTheBoundOnDoubt`, on all four carriers.

## What held in the simulation

| people who paid, before those fixes | worlds | old | new |
|---|---|---|---|
| a portal that stalls, stutters or is crowded, beside a fault of the path, the relay or the line of under 5 s | 13,500 | 3 | the same 3: bug 3551 |
| a sound relay, with 10 to 30% lost; also after it seemed frozen, and with faults of up to 4 s | 2,700 | 0 | 0 |
| the app stands still just as a fault of 5 s ends | 1,500 | 0 | 0 |
| a starved relay that keeps its dials, loses everyone's, or says that it drops them | 1,800 | 0 | 0 |
| a starved relay whose path fails for 4.9 s, and that then answers slowly (limit 324) | 600 | 1 | 1 |
| a starved relay whose path fails for 20 s, with no drops on its machine (limit 324) | 600 | **452** | **599** |

**The last row is what the rule for a busy portal costs.** A relay's own word of strain moves `carrying` too, so some whose young connection had stalled used to wait. Their path has failed for over 5 s, which is a block, and anyone with an older connection already paid. We kept the rule.

**A forged datagram holds nobody for ever.** It adds 10 s, as designed. In 1,920 worlds everyone left, also with restarts every 25 s. Only a line that both freezes and loses 5% went over the minute: a tenth of people, and 137 s at worst, against 36 s without it. That is now in bug 410's row.

## On real processes

Each run had three or four cores of a busy machine, unless it says otherwise. For the last four rows a scratch patch made Varnia's `degrade` apply only to a client's paths to relays, and cut them at a loss of 0.9 or more.

| run | paid by mistake |
|---|---|
| `blips` (800 people), `shaky-lines` (3,000), `lost-udp` (2,400), before the fixes | 0 each, and no violation |
| `starved-wave` (3,600 people, three portals), before the fixes | 0 of 204 moves, and no sound relay retired. Those cut off waited out the shortage, about 100 s |
| portals stop for 0.9 s in every 2.1, and the border for 4.8 s in every 16; open ports | 0 old, 0 new |
| portals stop for 1.9 s and the border then for 4.9 s, four times; 80% behind NAT | 26 before the fixes; 4 (void) and 0 with the first; 0 with both, at four round trips and at five |
| bug 3084: frozen lines, 90% behind NAT, and answers suddenly 4 s late | **158 old, 0 new.** Only 31% of the crowd had its page through a relay within a minute, against 26%; all had a first byte by some path within 8 s |
| the same on one core | 7 old (void), 0 new |

## 20,000 worlds

The nine promises that nobody pays or loses a relay each held for seeds 0 to 19,999, with no failure. That includes "a late move is needed, and never lost" and "a long history".
All but the top fifth of the last ran before the second part of 3551's fix. These worlds have no relay behind NAT, so they never reach it, and that is also why they missed the bug.

## Tests that were checked

The changes since fee3cec7 to `internal/ask/client`'s tests and to the testbed's are as strict or stricter. `wait_test.go` and `world_test.go` only send the new event. No test was loosened.

## Not tried

- A client behind a real `--proxy`, or with a dial that never leaves, on real processes.
- Answers that lie unread for seconds while controls are prompt, beyond stopping the whole app. To the client that is a slow path (limit 324).
- A forged datagram on real processes, and the race detector.

## Bug 2265

A lying council is not its cause. Of 20,000 worlds 31 fail, and 9 of those have an honest one. Six have a round trip under 0.5 s. The two quickest were read, and fail on the old code too. Nothing was changed.
