# 4350: One server confirmed homes that were on one disk

**Found by** a model that read the guide, and then showed it: eight identities of 16 were lost with the disk.

**Cause.** `log-copy` is only advised. Without it, the users' wallets are all that is left.

**Can the wallets give it back?** This was worked through on paper, and not built.

*Spares and invitations cannot be honoured, in any design.* In one run a voucher is unspent. In another it was spent after the backup, and its owner kept the bytes. The server's disks and the wallet are the same in both. The first needs a yes, and the second a no, or one puzzle buys two homes.

*Homes cannot, from today's wallets.* A wallet has its own seed, the home's secret, and the council's signature on the home's name. All but the seed are the same for everyone in that home, and nothing that the council signed ties that seed to it. So one informer could claim any number of identities there, and fill the home.
A home that was opened after the backup is also not in the state. To give it a relay would show a new one to someone who has paid nothing.

*A later design could.* The council would sign a receipt of identity, home and seat, and a new kind of entry would take those back in. That needs a new message, a rule of the ledger and a change to every wallet, and helps only people who joined after it.

*Giving no home until there is a copy* would end the loss, and also stop every network that follows the guide today, unless its operator has a second machine. With a flag to waive it, it is the same warning once more.

**Is it a limit?** That needs two runs that look the same to every honest party, and need different answers, in any design.

- *For spares it is.* Take any design that serves from one machine. Ann buys a voucher, and gives it away. In one run its holder keeps it, and in the other spends it, and says nothing. Nobody else need be online, so only that machine hears of it, and is then lost. The holder now offers it. Refusing loses what was confirmed in the first run, and accepting gives two relays for one puzzle in the second. Copies at other clients do not help, since all of those may be the holder's.
- *For successors it is, for a while.* A home that was given none since the backup looks like one that was given all that P3 allows, if its people keep quiet.
- *For homes it is not.* A receipt would tell the runs apart. So this part stays an open bug. It costs each such person one puzzle, beside those that their void spares cost them anyway.

A second model weighed making `standalone` refuse to found a network without `log-copy` or a waiver. Whoever has one machine would give the waiver, and networks that exist could not be stopped at an upgrade. So nothing would be saved, and it was not built.

**What did change.** The restore no longer signs this loss unasked ([4151](4151-a-loss-was-signed-unasked.md)), and the bug is listed as lost data.

**Fix.** The receipts were then built: see [5480](../5480-receipts-for-a-lone-server.md). Spares and successors stay limit 2221. So the script that first showed this still fails: it also demands that invitations work, and its clients never come back. In another, on real processes, 16 people joined after the backup, and came back after the restore. Before, the council then knew 8 or fewer, who had paid again. Now it knew all 16, and none had paid. That was one run each, by metrics that are rounded up to 8.

**Test.** `TestALoneServerThatIsLostGivesPeopleTheirHomesBack`, which was marked.
