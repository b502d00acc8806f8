# 727: Bug 227, one server's second restore uses an era again (narrowed, and open)

**How it showed.** A standalone server was restored twice from one backup. Both times it began era 1, so an invitation that had been used in between bought a second identity.

**Found by** a tester of the operator's tools.

**Cause.** As in [726](726-one-server-signs-a-rival-roster.md), nothing on the server knows of the first restore. A voucher names its era only by number.

**Fix, for vouchers.** `restore` makes the folder `data/vouched/ERA` for a council of one. The member notes each voucher there, durably, before it signs. It redeems no other, whether offered outright or in a complaint. If the disk fails it says to try later.
No message or block has changed, so it holds for old clients too. They, and new ones, call such an invitation "used", even if it was not.

**Tests.** `TestBugOneServersSecondRestoreSpendsAVoucherTwice` and `TestBugACouncilOfOneRedeemsALostErasVoucher` pass. `TestBugACouncilOfOneAcceptsALostErasSolution` is expected to fail.

**Cost.** After a restore, a council of one syncs an empty file for each voucher, and keeps it for as long as the ledger would remember the voucher. If the server is taken back to an earlier program for a while, the vouchers that it signs meanwhile are refused afterwards.

**Why it is open.** Each of these needs two restores with neither a new backup nor a network file kept in between.

- Whoever kept a puzzle's solution can send it again, within the 8 epochs for which its challenge is fresh, and have the voucher signed anew. Our client keeps none. The restored server holds exactly what it did the first time, so only a challenge that differs between the two would tell them apart, and clients in use take theirs from the epoch's directory.
  Refusing puzzles from epochs before the restore would shorten the 8 epochs to about one. That is left to try.
- The notes count only while the member has been alone throughout the era, since it cannot know what others have signed. Once the council grows, the lost era's vouchers are good until they expire. An era that an earlier program declared has no notes.
- A client whose era is later than the restored one keeps it, since [no client goes back](726-one-server-signs-a-rival-roster.md), and gets no new home. Restoring again, from new backups, until the era has caught up lets it return.

An era's number could come from the clock, or a voucher could name something random in its era's roster. Clients in use refuse both: they require the next number, and check a voucher's signatures themselves.

**Attacked.** On real processes, a used invitation bought nothing after the second restore. An old and a new client that were blocked while they held a lost era's spare dropped it, and moved for a puzzle. The test on real processes now watches for only 5 s, but still fails if the notes are ignored.
