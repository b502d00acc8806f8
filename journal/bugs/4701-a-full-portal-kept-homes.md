# 4701: the council kept seating the relays of portals that could not save

**Found by** a model that filled real portals' disks. One operator's were all full, and another had relays in reserve. A dead relay's successors were the first operator's, could not register, and left its user with no page for the six minutes that were watched.

**Cause.** A portal that cannot save withholds new grants, and could only send relays to a sibling. The council did not know, and prefers the same portal and operator.

**Fix.** The portal says so in its reports, and members mark it as they do strain. Its relays are then neither drawn nor shared, and its open homes come last, unless no other portal is heard.

**Not built.** Having it say that it has stalled, which needs no new rule. Its people who are blocked would then be given successors after 4 minutes, and a network with one portal would refuse every move.

**A successor that was seated just before** the disk's first failed write still waited 4 minutes. The council now gives it up when a client asks, if its portal cannot save, no member has seen it register in 5 s, and another can be had. The home was never shown it, so that reveals nothing more. The portal does not do this itself, since it cannot know whether any other could do better, and would use up the home's budget.

**Bug 5449, which this fix brought,** was found by the audit. With the portals' disks full, a dead relay's people paid after 6 s. No relay could be drawn, and only a silent portal made a refused home wait. One that cannot save now does too, for up to 4 minutes, and so do relays there that could be shared.

**Tests.** `TestAHomeWaitsFreeForThePortalThatHasItsSuccessorToSaveAgain`, `TestASuccessorThatCannotRegisterAtAFullPortalIsReplacedAtOnce`, `TestNoRelayIsSeatedAtAPortalThatCannotSave` and `TestAPortalThatCannotSaveIsPassedOverOnlyIfAnotherCan`.
