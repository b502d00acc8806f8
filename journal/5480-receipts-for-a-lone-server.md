# 5480: receipts give a lone server's users their homes back

**The problem** is [bug 4350](bugs/4350-one-server-and-its-users-wallets.md). A server without `log-copy` that loses its disk forgets every identity since its backup. Only wallets are left, and nothing in one ties its key to a home.

## The design

A council of **one** member adds a receipt to each home that it gives, and to each check-in:

    Receipt = identity key, home id, lane, relay key, epoch, Sign("receipt", all that)

`relay` is the one that serves the home, and only once it has registered there, so the holder can already read its address. An identity that has moved gets none.
The wallet keeps the latest. On such a network the client checks in at each refresh, which is every hour or two, and after each successor. If it is told Unknown it signs the receipt, sends it, and checks in again.

The ledger takes a receipt if all of these hold. Otherwise nothing changes, and the person pays a puzzle when their relay fails, as before.

1. The council has one member, who signed it, and follows revision 5's rules.
2. No identity has that key or its negative, unless it is in a restored home that has no relay, and so will never get one. And the receipt is too young for the state to have forgotten one: the test that vouchers pass.
3. That relay is enrolled and alive. For 4 minutes after a restore the client is told to wait for that, and does not pay.

The identity then joins its old home, if the state has that and this relay serves it. Otherwise it joins a closed home on that relay, which is made for those who show the same old home and relay.
That has a **new ID, secret and key**, and is marked as restored, so it gets no successor until the lost history's grants have run out.

## The attack on paper

| who, or what | can | cannot |
|---|---|---|
| a holder | be one identity again, on the relay that they knew, at the address that they knew | use two receipts, or one twice: the key is known from then on, and for longer than any receipt lasts. Choose a home. Spend a voucher: none is read, and all of the lost era stay void |
| a holder who had moved since | come back as both identities. Each cost a puzzle, and a backup does the same | learn a relay by it |
| a censor with many | put its identities back where they were | make more homes than there were pairs of home and relay, or more than one for each puzzle. Join one that has had a successor since |
| someone who joined the old home later, on another relay | come back on that relay | read the revived one: its home has a new key. To revive the old ID would have shown it to them, and could clash with seats that the lost history gave again |
| a relay that was replaced, and has a new address | | be found there by an old receipt: it has a new key too |
| a gateway, node or relay | | see a receipt, which is sealed to the member, or use one without its identity's key |
| a hostile third | | exist in a council of one. A larger one neither gives nor takes receipts, so the founder's old key is of no use once it has grown |
| an old disk, a false `--vouch`, a second loss | | matter: a receipt names no era, and is taken whenever the state lacks its identity |
| the member | learn when each client is online, every hour or two | learn more than it did: it is also their portal |
| 259a0610's clients | ignore the end of the answer | be given their homes back |

**Not chosen.** *The spent voucher as the receipt,* with the home's secret, needs no new signature. But it names no home, so a censor could put all its void vouchers into one that it knows. *A receipt that buys any home* shows a new relay for no new puzzle.

**What stays lost** is limit 2221: spares, and successors for some days. So is the home of someone whose relay is gone or has moved by the time that they return.

## What the first tests found

- The first draft put a keyed hash of the relay's address in the receipt. A relay that moves gets a new key, so that was deleted.
- A receipt was renewed only at a refresh, so for up to two hours after a successor it named a dead relay, and its holder paid. The client now asks as soon as it is on another relay.
- One whose relay came back while it was being told to wait stopped asking, and stayed unknown until its next refresh. It now checks in whenever it learns of a new era.
- The first rule took only unknown identities. But whoever the backup has loses their relay too, if it is over three days old, or their home has had a successor since. They now leave that home as the others come back, and likewise only for a relay that they knew. A model that tested the first form on real processes found the same.
- That model then found two more. Just after a restore the council gave a receipt for the backup's relay, which had died since, and that took the good one's place. The client now keeps only one for the relay that last worked. And a relay at its cap took nobody back, since its people counted in their old homes too.
- A member that had just restarted gave none, since it went by the registrations in its memory. It now goes by the ledger too.

## Cost

One signature for each home and check-in, and 109 bytes in the wallet. A lone server's clients check in every hour or two and not every week, which is one entry in its ledger for each of them in an epoch. Its movers' answers are no longer shared by a home. Larger councils do nothing new.
Someone whose relay is really dead now waits until 4 minutes after the restore before they may pay.
A relay may hold 16 homes and not 8, so that the lost history's fit beside the new one's.

**Tests.** `TestALoneServerThatIsLostGivesPeopleTheirHomesBack` and `TestAReceiptWaitsForARelayThatHasYetToEnrolAgain` run whole networks. Seating's `receipt_test.go` has the rules, and the state's random walk has receipts in it.
