# 2426 and 4405: a server forgets what it has spent (partly open)

**Found by** models that [attacked the reserve](../2422-reports-and-the-reserve.md), and read the operating guide.

**2426.** A gateway that lost `data` went back to its blocked fronts, since only `data/replaced.json` knew of the replacements. The guide says that no gateway's `data` needs a backup.

**Fix.** The file lies beside `reserve`, and so is in the backup of the keys. An earlier one is taken over at the first start. **Cost.** None. **Test.** `TestLostDataBringsNoBlockedDomainBack`.

**A gateway that is rebuilt** has the backup's file. It now [mends that from the council's list](../5600-countersigned-fronts.md#a-gateway-that-has-lost-its-disk-2426), even if `join` has signed the old fronts again. That needs the agreed domain to be in the `reserve` that was restored. **Test.** `TestARebuiltGatewayLearnsFromTheCouncilWhatItHasSpent`.

**4405 is open,** and nothing was built. A lifeline without its files cannot tell itself from a new one.

| option | why not |
|---|---|
| Take the day's budget and every allowance as spent | It shuts out people who have no relay, for up to the life of a pass, to save the operator at most one day's budget and one allowance for each pass |
| A second copy outside `data`, as relays keep | The disk that is lost has both |
| Leave the counts with the portals | It would do. But there are up to four million, it needs a new message, and it tells portals what each pass has used |

**4404 is open too,** and was only thought through. A relay takes no count of a month that its own clock has left, or a portal could say that it was still January and rest it for a month. It could hold such a count only while it is told that month. But a resting relay asks nobody the date, so it would also need a second source of that, such as its nodes.

**Tests.** `TestALostDiskRenewsNoAllowance` and `TestARelayWithAFastClockTakesItsCountBack` are marked.
