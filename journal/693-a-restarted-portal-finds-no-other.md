# 693: A portal that restarts while the council is down finds no other portal (open)

**How it shows.** With the council down, both portals restarted. 25 s later the relays lost their disks, and some came back at the other portal. Their users' downloads were reset, though the portals that held them were well (D31).
Each reader got an error, and new connections worked. It lasts until the portal reaches a member. `TestAuditFetchingAgain` found it, and `TestBugARestartedPortalHandsNothingOverWithoutTheCouncil` shows it with a kept disk.

**Found by** the outside check.

**Cause.** A portal learns the other portals' enrollers only from members, and keeps them only in memory. With no uplink to another portal it can pass no handover there. It cannot ask a sibling for a second look or for room either.
`--sibling` gives addresses, but not whose they are.

**Left to try.** No fix has been tried. Saving the signed enrollers would mend a restart with a kept disk. For an empty one, a portal could dial its `--sibling` addresses, and ask there for the signed enrollers that the sibling has.
