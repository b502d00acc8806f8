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

## Bug 2265

A lying council is not its cause. Of 20,000 worlds 31 fail, and 9 of those have an honest one. Six have a round trip under 0.5 s. The two quickest were read, and fail on the old code too. Nothing was changed.
