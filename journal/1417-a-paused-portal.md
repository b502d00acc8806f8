# 1417: A portal on a paused virtual machine vouches for the pause

**Found by.** A model's reading of what the journal and docs admit.

**Shown.** In the simulation, a client paid for a pause of 8 s in which the portal's clock stood still, if service took 2 s more to return.

**Still open.** The portal would have to end its runs when the network's time jumps, and ask that time before each fact. No fix was tried.

**Test.** `TestAPausedPortalCostsNoVoucher`, marked.
