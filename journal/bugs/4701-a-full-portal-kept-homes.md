# 4701: the council kept seating the relays of portals that could not save

**Found by** a model that filled real portals' disks. One operator's were all full, and another had relays in reserve. A dead relay's successors were the first operator's, could not register, and left its user with no page for the six minutes that were watched.

**Cause.** A portal that cannot save withholds new grants, and could only send relays to a sibling. The council did not know, and prefers the same portal and operator.

**Fix.** The portal says so in its reports, and members mark it as they do strain. Its relays are then neither drawn nor shared, and its open homes come last, unless no other portal is heard.

**Not built.** Having it say that it has stalled, which needs no new rule. Its people who are blocked would then be given successors after 4 minutes, and a network with one portal would refuse every move.

**Left.** A successor that is seated in the seconds before the disk's first failed write still waits 4 minutes, if no sibling has room.

**Tests.** `TestNoRelayIsSeatedAtAPortalThatCannotSave` and `TestAPortalThatCannotSaveIsPassedOverOnlyIfAnotherCan`.
