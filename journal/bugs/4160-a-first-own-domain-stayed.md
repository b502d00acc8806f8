# 4160: a gateway's first own domain could not be replaced

**Found** by a model that tested the operator's tools. With the blocked first domain taken out of `fronts`, the inventory was refused, and a new `url` needs the council.

**Cause.** The roster's entry is made from the `url` and the first front, so the inventory demanded that they agree.

**Fix.** Once the inventory has a link, a gateway's first front may be any domain of its own. An entry that is made then has the bare `url`. It costs nothing.

**Test.** `TestOnlyARunningGatewayMayLeaveItsFirstDomainOut`.
