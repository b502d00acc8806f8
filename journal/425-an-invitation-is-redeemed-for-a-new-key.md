# An invitation is redeemed for a new key

**Result.** `hopscotch invite` gives a friend a spare voucher. Forty newcomers had their first byte in 0.96 to 1.01 s, on an emulated line of 150 ms with no loss
(`cd bench && go run . invite`, 249abcc). That is six round trips and about 60 ms. The demo's servers have no delay between them, so a real council adds some tenths of a second, which was not measured.
A second user is told that it has been used, and solves a puzzle. In three races of four processes for one invitation, one got a home each time, and three were told.

**The problem.** A voucher's key becomes the identity, and redeeming it again gives the same home. So a copied voucher works for everyone who has seen it, for ever.

| | |
|---|---|
| hand over the seed, and change nothing else | Not built. The inviter, and whoever reads the message a month later, learn the friend's relay and can move or complain in their name. A second use cannot be told from a retry |
| the friend sends a key, and the inviter solves a puzzle for it | Not built. It needs a message in each direction, and no spare can be used |
| share the inviter's home | Not built. Each learns the other's relay, and homes grow with no puzzle |
| **the voucher's key signs it over to a key that the friend draws** | (chosen) |

A home request already had a second signer, `from`, for the identity that a client leaves. When that is the voucher's own key, it now means "give this voucher to `identity`". Such a request was refused before, so no field was added.
Seating places the voucher as usual, moves the place to the new key, and keeps the voucher's key as spent until it must have expired.

**Why the censor gains nothing.** The rung's credit, the random draw and the test for "spent" all go by the voucher's key, which is the one that the puzzle was solved for. The new key affects no choice.
`TestInvitationsBuyNoMoreHomes` spends 3,000 vouchers in two copies of a network: directly in one, and in the other by four competing keys in a random order. Each gets the same home in both, once. The model was not run, since it would see the same homes. Keys that the censor chooses did break this, until [440](440-attacking-invitations-and-the-proxy.md).

**Costs.**

- A used invitation is two entries in the council's memory for four weeks.
- `from` is taken, so someone who already has a home and spends an invitation counts as a newcomer, and not as evidence that their old relay is blocked.
- It changes how members apply a block, with no switch in the roster. That is allowed only because revision 1 has not been released. Clients and wallets from before it still work.

**In a flood.** An invitation spares its user the puzzle and the queue for checking it. It does not open homes: if the cheap rungs are exhausted, a cheap voucher waits like any other. So `--effort` lets the inviter, who is
online and can wait, solve a harder one. This was not run under a live flood.

**A running client owns its wallet,** so the command asks it over a Unix socket in its directory. Reading the wallet from outside would leave the voucher in it, and the inviter's next move could spend it first.
