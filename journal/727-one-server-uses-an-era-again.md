# 727: Bug 227, one server's second restore uses an era again (open)

**How it showed.** A standalone server was restored twice from one backup. Both times it began era 1, so an invitation that had been used in between bought a second identity.

**Found by** a tester of the operator's tools.

**Cause.** As in [726](726-one-server-signs-a-rival-roster.md), nothing on the server knows of the first restore. A voucher names its era only by number.

**Test.** `TestBugOneServersSecondRestoreSpendsAVoucherTwice`, which is expected to fail. In its control `restore` is given the newest network file and `--again`, and the invitation buys nothing.

**Why it is open.** These were weighed, and none was built:

- An era's number could come from the clock, or a voucher could name something random in its era's roster. Clients in use refuse both: they require the next number, and check a voucher's signatures themselves.
- The council could refuse vouchers from epochs before the restore. That leaves those of the same epoch, and a wrong clock would void good ones.
- A council of one could note durably each voucher that it signs after a restore, and redeem no other. This is the fix to try.
