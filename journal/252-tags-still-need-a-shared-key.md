# Tags still need a shared key

**Result.** No way that we found does without it at a like cost in fake relays. It stays, and it now outlives changes of members, so an
address no longer gains a relay with each change.

**Why ask.** The tags' key is a second ceremony, a blind signer with its rations, and the portal's asking: nearly 300 lines. And whoever gets it can try all of IPv4.

**The model,** `fakes-many-networks`, one seed, 30 days. The censor has 10,000 addresses and offers each to all 20 portals, of 5 operators.
For the last two rows `address.tags` was changed to mix the operator, or the portal, into a fake's tag.

| an address's tag is under | fakes at most | served, worst | on day 30 | back within an hour | re-hops |
|---|---|---|---|---|---|
| the council's key | 10,000 | **95.1%** | **99.6%** | 100% | 659,248 |
| a key for each operator | 50,000 | 71.3% | 95.8% | 15.9% | 1,295,699 |
| a key for each portal | 200,000 | 22.0% | 26.3% | 3.5% | 1,648,423 |

An operator's key would also let one stolen portal and one member list all that operator's relays ([135](135-tags-under-one-portals-key.md)).

**Reasoned, and not tried.**
- *A public rule gives each address one portal,* which tags it under its own key. That costs no more fakes. But a volunteer has the link of one operator,
  so four in five could not enrol. A dead or hostile portal would shut out its addresses, and each change of portals would free places.
- *Each member signs under a key of its own, and the tag is the hash of all.* No ceremony, but one dead member stops enrolment, and each change frees every place.
- *A short public hash, with a limit for each value.* At 16 bits honest relays crowd each other out. At 20, one member can narrow 40,000 relays down to 4% of IPv4.

**The ration** is unchanged. A tag now takes five members of seven, so a stolen portal with one hostile member needs four of the other six, and gets
4,320 guesses a day where it had 8,640. That is arithmetic. Enrolling needs a threshold up, as it did already to be recorded.
