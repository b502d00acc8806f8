# 1447: Without STUN, a blocked relay behind NAT is left late

**Found by.** A model's reading of what the journal and docs admit.

**Shown.** With STUN out of reach of all, the client had not moved after a minute. A line that passed one STUN server cost nothing in 6 minutes on the fake clock. A change from wifi to mobile was not tried.

**Still open.** No fix was tried.

**Test.** `TestALineThatLosesUDPMovesSoonThoughPortalsCannotReachSTUN`, marked.
