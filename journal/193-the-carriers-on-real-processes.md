# The carriers on real processes

**Problem.** Journals 151 to 154 measured the carriers in one process, through a shim. `cd bench && go run ./border all` now starts whole networks of the shipped binary, one for each carrier.
[performance.md](406-measurements-up-to-f55731a.md#the-carriers) has the figures. This is what they showed that the shim had not, and how they were taken.

- **A download got half of plain TCP's speed**, on every carrier. See [194](194-the-credit-that-yamux-forgets.md).
- **`udp` is the slowest way to a first byte on a thin line**, with `web`: 1.55 s in one run and 1.32 s in the next, against `tcp`'s 0.90. One bare dial takes 0.87 s. The client dials again after one and a half round trips
  of silence, and we think that those further flights, of 3 KB up and 6 down, are the rest.
- **QUIC repeats a flight after 200 ms**, whatever the line. Holding that copy back (69b6af7) cut a bare dial's bytes by a third, but not its time at 150 kbit/s: 864 ms against 867. It raised the p90 at 1% loss
  from 404 to 655 ms, and at 5% from 1,045 to 1,326. Those are 121 dials each, at a load average of about 200. So the copies stay.
- **Our hello to a gateway is Chromium's, but our posts are still found.** The rule is that the client's seventh TLS record has 26 bytes: HTTP/2's acknowledgement of settings, after a head and a body. nginx then sends 30 bytes for each
  body. We think that a browser's POST looks the same, but none of the other traffic has one, and that was not tried. Go also sends a window update after 4 KB, which Chromium does not.

**How.** A first byte is timed from a new `hopscotch connect` process's first packet to its relay, so the start of the process is left out. A client is shown very few relays, and a portal gives no session to a relay in reserve. So the
200 flows to relays come from the client's tunnel code, run inside the benchmark, through 200 relay processes whose council is down. Flows to the portal and to the gateway come from a whole network, which 200 clients join.
Every visit fetches one page, idles and closes. For `web` the learner is also run on the flows as they were before the close.
