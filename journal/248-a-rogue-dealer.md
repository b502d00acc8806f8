# A rogue dealer

**Result.** A new key's dealer now signs the session and its number with its constant term (Schnorr, from kyber), as in FROST's key generation.
Without that one member of four chose the whole key, on a running network, when one honest member started late.

**Problem.** A polynomial has t free points, and a dealer need know the logarithm only at those where an honest member checks. With t − 1 checking,
it can set the constant term to its own key less everyone else's. kyber takes silence for approval, and our phases go on without the absent.

| remedy | a new key is secret from | |
|---|---|---|
| wait for every holder's response | n − t members | shorter, as the second dealing could go. But two of four, or three of seven, leave only t − 1 honest checks |
| prove knowledge of the constant term | t − 1 members | chosen. `TestARogueDealerCannotChooseANewKey` failed for 1 and 2 of 4, 1 and 3 of 7, and 5 of 16 |

**Rogue higher coefficients,** in either kind of ceremony. The constant term is fixed, by the proof or by the old sharing. With h honest responses the dealer has
t − 1 − h points left, and can make the final share at each a number that it knows, an absent member's too. But those take the place of its own shares.
With f hostile and a threshold responding, h ≥ t − f, so it has f − 1 where it had f. `TestARogueDealerChoosesFewerSharesThanItHad` does this with 7 and 16 members,
and sees the deal dropped when it takes one more. Nor does it help later: an honest member uses a share only if each dealer sent it a number that fits, so what
it holds is the honest dealers' part plus something the hostile knew already. This is an argument, not a proof.

**Our additions to the library, reviewed.**
- *Confirmations* stay, since only holders can compute the result. But n − t + 1 of them could name any sharing, so three of seven could put
  their own key in at a change of members (`TestFalseConfirmationsCannotReplaceTheKey`). The state now checks that the key is the old one.
- *Late responses* stay: without them one member can leave any newcomer with no share. They open no justification, so they publish nothing, and t dealers always remain.
- *The second dealing* stays, as a founder who was away has no other share.
- *Masked shares* for test networks went. Their key is now an ordinary transcript with one dealer.
