# Offers, checked from outside

**Problem.** A complaint can now spend a voucher, and no second client had ever offered one. `outsider` now does, with and without enclosures, and
its scenario `offers` sends false, raced, replayed and withdrawn complaints while council members fail. The checker asks of each voucher that was
only offered whether section 8 of the protocol allowed it to be spent.

**What was found.** No voucher bought two homes. Three things spent one too readily.

| fault | how it showed | now |
|---|---|---|
| A member that caught up dated old departures by its own clock | `offers`: a voucher was spent on a doubt, 2 s after a paused member woke and 75 s after anyone had left | departures have their block's time |
| The second in which a relay must answer ran from each copy's arrival. A client's own second copy could so leave a relay that had only stalled | `TestACopyOfAComplaintIsNoFresherThanTheFirst` | it runs from the first copy that the member saw |
| A home stayed suspected after its relay was replaced, so a hostile member could spend any doubt against the successor | `TestADepartureSaysNothingOfTheSuccessor` | the relay that serves it must have been left too |

The scenario `liars` had told no lie since posts were padded. It could not parse them, passed the honest answers on, and passed: all 562 of the real client's
lookups succeeded, with four replicas forging. Mended, 387 of 554 end in "retry", and none is wrong. A run in which some lie is not told is now void.

**Withdrawals.** Hanging up 150 ms into a relay's pause of 600 ms was in time 12 times in 12. Hanging up within 21 ms, in a home that others were leaving, was in time 0 times in 10.

**Left as it is.**

| what | the option, which was not tried |
|---|---|
| A gateway can hold a certain complaint back for two minutes, until a stalled relay has returned | Judge by the complaint's own time. That would need clients' clocks to be right to a second |
| A portal's answer speaks for the next second, in which no withdrawal can be in time | Wait for a new one. Questions are a second apart, so the second of two complainants could wait that long |
| A hostile member can spend a doubtful offer long after the last departure from that relay | Keep the departure's time in the state |
