# 2141: A client inside another's tunnel shows its relay to an egress

**Found by** an independent model's test of the clients, on real processes, in 2 runs of 2.

**How it showed.** A user's `connect` was running when they started `sudo hopscotch connect --tun`. The first client redialled through the second's tunnel, so the portal's egress connected to its relay.

**Cause.** A client without `--tun` looked only for an abandoned capture, and only as it started.

**Fix.** It does not start beside a running capture. Each new socket fails once there is one, and `connect` looks for one every 250 ms and stops, so that it does not blame its relay and pay.

**Not chosen.** The exit could refuse relays, but that would tell any user which addresses are relays. Where it did refuse, the inner client solved four puzzles in 75 s.

**Cost.** Programs that are set to the first client's proxy lose it, unless the second offers the same port.

**Still open.** A guest cannot see the interface, and the `client` package does not look. A dial that has begun, or an open UDP socket, can send until the command stops. No fix for these was tried.

**Tests.** `TestNoClientRunsInsideAnothersTUN`, and the marked `TestAGuestsClientDoesNotRunInsideTheTUN`, which shows only that a guest's client starts.
