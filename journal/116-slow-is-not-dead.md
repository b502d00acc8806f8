# A slow line is not a dead one

**Problem.** On `slow-line.toml` (round trips of 1.6 to 2.6 s, 4% loss) clients went 30 s without a lookup, and some waited over a
minute. A post had 8.4 s, counted from before its connection was made. Three round trips and one lost segment overrun that. The connection
was then taken for blocked, so the next post began from nothing. The failed lookups show it: they lasted 9.6 s, which is 8.4 s
and two hedges. A dial of a relay had a fixed 10 s, a gateway allowed 15 s for a handshake, and a relay that had been found was
not saved until it answered, so relaunching the client lost it.

**Choice.** Package `line` has the rules.
- Work is given up after ten round trips, and at least 8 s, in which *nothing arrived*. A trickle can stretch that tenfold and no more.
- A second try waits while other bytes are arriving, up to four times its usual delay. So do the verdict that a relay is blocked, and a
  repeated lookup.
- Relays are saved when they are found. Servers allow a minute for a handshake, since they make room by eviction anyway.

**The trade-off.** Until the first answer the round trip is a guess, so a slow line draws four or five dials of the relay and three of
gateways. We expected their handshakes to be the thing that hurt, and built a rule that drops a dial once others have connected (2ac72d1).
It lost. Each cell is the crowd's p50 / p99 in seconds, with any violations, from one run on a busy machine.

| | `slow-line` | 2 to 3 s, 6% loss, 64 kbit/s | 0.5 to 1 s, 1% loss, 24 kbit/s |
|---|---|---|---|
| before | 14.6 / 48.6; P1 2, recovery 4 | 22.0 / ∞; P1 38, recovery 29 | 12.5 / 36.2 |
| one dial goes on, no waiting for a quiet line | 15.8 / 44.1 | not run | 14.2 / 33.2 |
| all go on, no waiting | 14.9 / 34.8 | not run | 14.6 / 34.6 |
| one goes on | not run | 22.2 / 69.3; recovery 9 | 10.1 / 32.5 |
| two go on | 15.0 / 42.7; recovery 1 | 20.7 / 48.9; recovery 3 | 10.2 / 32.6 |
| all go on | not run | 21.4 / 45.9 | 10.3 / 32.0 |
| **as shipped**: all go on (3a0098e) | 14.9 / 35.0 | 21.2 / 45.5; recovery 1 | 10.2 / 33.1 |

A lost segment costs two round trips, and a spare handshake a fraction of one. Dropping them helped only those who already knew their relay
on the thinnest line: 6.3 s at the median, against 7.4 s. What mattered there was holding later tries back.

Two more seeds of `slow-line` had no violation, and a p99 of 32.3 and 35.6 s. Its background asks went from 8.2 / 42.3 to 8.0 / 24.4 s.

| `rough-crowd` | first crowd | second crowd | generator's lag, p99 |
|---|---|---|---|
| before | 3.58 / 15.7 | 4.36 / 18.3 | 0.02 s |
| after | 3.54 / 16.5 | 4.41 / 18.7 | 0.02 s |
| after, on a starved machine | 4.82 / 18.8 | 9.25 / 33.6 | 0.48 s |

None of the three had a violation, so the one that was reported for it was not reproduced, and it is no quicker. A small crowd on a clean
150 ms line had a p99 of 2.72 s just before this change and 2.23 s after; we take that for no slower, and not for a gain.

**Left.**
- On the worst line one person in 680 still waited 62 s. They relaunch the client every 25 s, a connection takes five round trips
  with no loss at all, and a relaunch keeps neither a dial nor the council's verdict.
- At 24 kbit/s, 14 people spent a voucher on a working relay, against 23 before; it was 8 to 38 in the other runs. Our guess is that the
  relay's handshake queues behind the council's answer, which has several copies of each registration. Fewer bytes would be the cure.
- A server's fetch of a whole directory still has a fixed 30 s, and a message on a trunk 15 s. Neither crosses the border.
