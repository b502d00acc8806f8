# 2150: `join` cannot add a removed portal again

**Found by** an independent model's test of the operator's tools, on real processes.

**How it showed.** Under a service manager, `join` cannot add a removed portal again.

**Cause,** by reading. The portal exits because it is removed, before `join` has printed the command to approve it. The test used a stand-in for `systemctl`.

**Fix.** If only earlier rosters list the portal, `join` starts nothing. It prints the command to approve it, and says to run `join` again afterwards. Letting a removed portal wait to be added was rejected: its relays fail over only once it stops.

**Test.** `TestJoinAddsARemovedPortalAgain`. It runs `join --root`, and no service manager.
