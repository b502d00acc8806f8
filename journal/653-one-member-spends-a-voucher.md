# 653: One member can spend an offered voucher

**Open.**

**How it shows.** A client's relay dies, and the client complains and offers a voucher. Honest members wait for the portal, and then give a successor for nothing. A hostile
member puts the request in a block first. The state still counts the relay as alive, so it spends the voucher, and counts the move as evidence of a block.

**The cause.** The portal's word that a relay answers goes to each member's memory, and not into the ledger. So the state cannot check it.

**The harm.** One voucher for each client that offers one, having failed to reach its relay. The client does get a working home. Enough such moves retire the old one.

**What is left to try.** The portal could sign its word for all members, and the entry carry it. The state would then spend a voucher only with such a word from after the client's
failure, or if it counts the portal as silent or the home as vacant. That changes the portal's report and the ledger's entries, so all portals must be updated before the
rule starts. The word must be fresh, so members would pick different ones, and one move would become several entries. Having the state count members' entries needs no portal, and has the same cost. Neither has been built.

**The test.** `TestBugOneMemberSpendsAnOfferedVoucher`.
