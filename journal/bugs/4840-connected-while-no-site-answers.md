# 4840: "Connected", while no site answered

**Found by** a model that tested an exit which connects and carries nothing (4391). Three people had no page in 108 tries, while `status` said "Connected." and `doctor` said `ok`.

**Cause.** Both went by the portal, which answered every ping.

**Fix.** The client remembers its last eight sites in memory, for two minutes. If three quarters of them have sent no byte for 10 s, over three streams or more, the status says so, and `doctor` fails while that client runs. It is never a reason to pay.
To have `doctor` fetch a page was rejected: it would need a third party's site, and an exit that reaches just that one would pass. A gateway would not do either, since on a small network it is on the portal's own machine.

`doctor` also said that a client which is too old could ask for another relay. It now says to update.

**Cost.** Someone who tries only one site three times, while that is down, gets the same words. They allow for that.

**Test.** `TestTheStatusSaysWhenSitesDoNotAnswer`.
