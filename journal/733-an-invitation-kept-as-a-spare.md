# 733: Bug 233, an invitation that is kept as a spare can go to a second person (open)

**How it showed.** Someone who had a home opened an invitation, which became a spare voucher. A second person then opened it, and got a home. The first learns of that only when blocked, and may then wait for a puzzle.
`hopscotch invite` says that the link works for the first person who uses it. It still buys only one identity.

**Found by** a tester of the clients.

**Cause.** The council hears of an invitation only when it is redeemed.

**Test.** `TestBugAnInvitationThatIsKeptAsASpareGoesToASecondPerson`, which is expected to fail.

**Not tried.** To redeem it at once would spend it on a needless move, and show the person a second relay. A fix needs a new request, and a new entry in the council's blocks, that binds a voucher to a key and gives no home yet.
