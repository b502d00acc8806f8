# On a rough line, count packets

**Problem.** With one request (journal 195), `slow-line` was no quicker at all: p99 37.9 s. The slowest asks had no extra steps. Each of their six steps had simply lost
a packet, at a cost of one or two round trips. A trace of one ask showed why. The claim went up seven times and the registrations came down three, and the end of
each handshake was three or four small writes. That is about twenty packets for the request alone, so at 4% loss every other one was held up.

**Three remedies**, all kept.

- *Enclosures.* The claim and the registrations cross once, under a key that is in each member's parcel. By the sizes of the fields, a move falls from about 12 KB
  to the 4.4 KB that was traced.
- *A cork.* For a connection's first 8 KB, writes within a millisecond of each other leave together.
- *Copies.* From a round trip of 400 ms the request goes through two gateways at once and the relay is dialled twice, and from 1.2 s three times.
  A second try after a timeout is no use against loss: it ends no sooner than TCP's own retransmission.

One run each, on 8 quiet cores. `rough` is the first crowd of `rough-crowd` at 70% of its size, and `slow` is `slow-line` with 1,200 asks (400 in the first row). All relays were `tcp`.

| p50 / p99 | `rough` | `slow` |
|---|---|---|
| one request, the old carrier | 3.10 / 13.8 s | 15.3 / 37.9 s |
| the new carrier, and enclosures | 2.58 / 12.0 s | 12.7 / 24.8 s |
| and the cork | 2.47 / 11.7 s | 11.6 / 23.8 s |
| and copies | 2.46 / 9.6 s | 10.8 / 19.9 s |

The commit "client, council: one request brings a successor or a new home" has switches for the last two.

With half the relays on `udp`, and a shorter wait for a relay that forwards nothing, `rough` then had 8.6 s; [performance.md](../docs/performance.md) has the whole scenarios.

**The border flatters the cork.** It treats each write as a packet with nothing behind it, which waits for a timer. Real TCP notices the loss of one among several sooner.

**Copies cost** the members a second opening of the parcel, for a quarter of `rough-crowd`'s asks, and show a slow client to two or three gateways. Its hedged dials did that already.

**What is left is arithmetic.** An ask is six round trips (five over UDP) and 0.9 s of servers and bytes. In `rough-crowd` one person in a hundred has a round trip of 1.2 s, so with no
loss and no hostile relay the p99 is about 7.5 s. The last round trip carries the person's own request, and cannot be sent twice.

**What failed.** The first cork lost the portal's echo, because the connection under it was closed. Every relay failed its probes, and 85% of a crowd was stranded.
