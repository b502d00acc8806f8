# 599: An invitation can carry a voucher that was given or offered without a trace

**Open.** It is what remains of [515](515-an-invitation-is-unspent-and-its-key-saved.md). The friend may be told that the invitation has been used, and must solve a puzzle. Nobody loses a home.

- A wallet that is put back from a copy gives a voucher again, if the first friend has not used it yet.
- A client whose disk is full offers a voucher, and a hostile gateway holds the request back until after a restart and an `Invite`.

In each, the wallet and the council are exactly as they would be if the voucher had never been touched, and then `Invite` must give it. The second would end if a client sent no offer that it could not save, but a full disk
would then keep a blocked user offline. Both would end if every invitation took a new puzzle, but giving away a spare is the feature.

**Tests.** `TestBugACopiedWalletGivesOneVoucherTwice` and `TestBugAVoucherWhoseOfferWasWithheldIsGivenAway`, which are expected to fail.
