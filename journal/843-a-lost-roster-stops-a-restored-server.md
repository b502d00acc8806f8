# 843: Bug 343, a lost roster stops a server that was restored twice (open)

**How it shows.** A `standalone` server was restored, given a gateway on another machine, lost, and restored from the same backup with that backup's network file. It served until the gateway came back, and then served nobody (D16), in two runs of two.
`/healthz` says that the council has gone back, but `standalone` prints no advice. Before [817](817-a-snapshot-from-before-growth.md) it went on serving.

**Found by** a tester of the fix of bug 317.

**Cause.** Both restores sign the same roster ([754](754-an-amendment-between-two-restores.md)), so the lost amendment follows the second as well. A council of one takes rosters from anybody, and stops when it knows of one that its state lacks. Rosters are public, so a censor could offer it too.

**What remains.** No fix was tried. The member has indeed forgotten a history, and to ignore the roster would bring back bug 317. Restoring with the newest network file avoids it. Afterwards, a third restore with that file and `--again` mends it.

**Test.** `TestBugALostRosterStopsAServerThatWasRestoredTwice`, expected to fail.
