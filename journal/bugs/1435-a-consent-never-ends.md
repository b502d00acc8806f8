# 1435: a consent never ends

**Found** by an independent model's reading of the journal and the guides. A stolen portal can claim any relay that once attached to it, and delay a sibling's verdict by 4 minutes.

**Cause.** A consent names no time.

**Open.** A consent that names its day was built and undone. The marked test passed, but the council's check then refused an older relay's consent, so such a relay could not fail over. The rest was only reasoned.

- A date will not do. A relay takes the time from its portal, which could so collect consents for any day to come.
- A challenge would: the relay signs the random `Attachment` that the ledger has from its present portal. That needs no more state, and costs a round trip at each failover.
- But a relay must give the old consent to an older portal, and the council must take it, or a failover during an upgrade would replace sound relays. A thief would claim to be such a portal. So this needs a protocol revision, and the old one's retirement.
- A challenge in `Look` alone gains nothing while the thief can claim the relay from the council.

An honest portal keeps a consent only in memory, so a thief has those of relays that attach after the theft, or were attached then. Invented tags were not tested.

**Test.** `TestAnOldConsentHoldsUpNoVerdict`, which is marked.

## With revision 5, on paper

The challenge needs no new state if relays stop signing the timeless consent altogether. The ledger would take either form, and a thief would have none from a relay that had only ever run revision 5.
It was not built. A portal of revision 4 refuses a relay that gives no timeless consent, and a thief can pose as one, so the relay must go by the roster's least revision, which it may not have yet when it attaches. Each failover would also wait for the council's word and then the relay's before the sibling could claim it. A mistake in either replaces sound relays.
