# 1934: a mended clock was ignored

**Found by** an independent model's check of a record of requests under faults. With the council down, four nodes of eight rebooted with wrong clocks, and lookups were refused until it came back. Portals that did so told every relay that it was unreachable. Setting the clocks changed nothing.

**Cause.** A clock that the council had not set went on from the wall clock's first reading.

**Fix.** Until it is set, it is the wall clock.

**Cost.** A server that rebooted with no council now also follows a jump to a wrong time, as it would by restarting. Setting its clock ends that. `TestClockIgnoresWallJumps` therefore sets its clock before the jump.

**Open** while a portal's clock stays wrong. Relays that know the council's time ignore its handshakes. No fix was tried; each relay could tell the portal which time to use for it.

**Tests.** `TestLookupsResumeOnceNodesClocksAreMended` and `TestRelaysServeOnceTheirPortalsClockIsMended`. `TestRelaysServeWhileTheirPortalsClockIsWrong` is marked.
