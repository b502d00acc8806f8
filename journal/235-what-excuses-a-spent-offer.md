# What excuses a spent offer

**`outsider` now keeps its five rules for offers on in every scenario.** Before, one download by a real client anywhere in the record
turned two of them off, and a restore all five. So in `faults` nothing checked that a doubtful complaint spends nothing.

**A restore** explains one thing: the council may have forgotten a relay that was first seen between the copy (less 2 s) and the loss.
An offer is judged with and without such relays, and must be wrong both ways. No scenario made offers after a restore, so `restore` now does.

**A real client** explains one thing: it may have paid to leave a relay, and what it pays is not in the record. Its log would say, but then the
checker would trust the words of the code that it checks. So its lookups are used. It may have left a relay if they show it moving from
there, or if it may have been there during a fault on that relay. `offers` now has a real client, in the home where the lies are told.

**Can each rule fail?** Of 18 small records in `check_offers_test.go`, the old checker passed 11 that it should not have. Real records of
`offers` and `restore` are also doctored on each run, once for each rule that the scenario can meet: 5 of 5 and 4 of 4 were caught.

**Two wrong guesses,** both found by the doctoring. The real client's first lookup came after the games had begun, so it "might have been" at every
relay that failed; `offers` now waits for it. And in that run a dead relay's successor was seen after 2.5 s, before any mourner's offer, so the rule "dead, and given
another" met no real offer: such offers fall under "not tried". Its doctored record has to move the offer earlier.
