# 4762: with no reserve, a dead relay's people paid for a relay that could have succeeded it

**Found by** a model that checked a record of real clients. There were two relays, with a home on each. One died, and its four people paid for the other.

**Cause.** A successor could share only a relay that had itself succeeded within the epoch, while a voucher could share any.

**Fix.** A home's last choices are the relay of an open home that nobody has joined, and then the idlest in service, with costlier rungs last. The budgets apply as to any successor. Both come before a look that the home avoids, for the same reason.

**Cost.** With no reserve, a knock-out shows a relay in service for no voucher. [4880](../4880-the-rules-of-revision-5.md) has the model's figures.

**Test.** `TestWithNoReserveADeadRelaysHomeSharesAnother`. Five tests of a home that can be given nothing now first see to it that nothing can be shared.
