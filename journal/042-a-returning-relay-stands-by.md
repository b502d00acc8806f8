# A relay that returns stands by

**Problem.** The design said that a relay that returns goes back to its own home, and we let it register there. The outside checker
showed what follows (`relays-cut.toml`, `relays-crash.toml`): a relay is drawn just as it falls silent, a successor is seated, and the
first comes back and registers 1 to 25 s later. Members then learn a second relay while the one they know works, against P5.

**Options** (reasoned, not measured).
- *The newest live relay serves.* It needs no state, but the same leak returns when the newer of two is the one that was never seen.
- *Send it back to the reserve.* Its address may be known, and the home would pay for another refill when its successor fails.
- *Stand by.* Whichever relay is in service stays so until it is gone. One that returns keeps its place in the home, and takes over then.

**Choice.** The last. Seating needed no new state: the relay in service is the last in the home's list. The harder half is that the
relay still holds a valid grant, so its portal carries a registration only once the council has confirmed the grant afresh.

**What it costs.** A home whose relay flaps no longer has two relays on offer. It binds honest relays only; a hostile one could give
its address away in any case. A relay reported gone cannot register again while the council is down.
