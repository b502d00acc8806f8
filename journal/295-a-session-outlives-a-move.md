# A session outlives a move

**Result.** In `wave.toml` every interrupted download now goes on: 233 of 233 on 72 cores at a9be202, and all in two runs on 32 cores at 715b683, against 61% at 96af294.
In `scenarios/portals-among-movers.toml`, 122 of 122 went on and no byte was wrong; 20 others broke, all in the second in which a portal was restarted. All those portals had one operator: moves
between operators are covered only by `internal/tunnel`'s tests.

**Problem.** A session lives at one portal, and a new home's relay is usually at another. So a wave broke 37 to 48% of the downloads under way.

| option | downloads that go on | what it costs |
|---|---|---|
| as before | 52 to 63% | |
| a move keeps its portal (b685eee, then reverted) | at most 79% in the model's first strike, and 64% under `4-daily-cry-wolf` | the p99 of users on a relay rose from 134 to 201 |
| **the new portal passes the old session on** | see above | a second TLS handshake for each mover who has a stream open, and about 340 lines of its own |
| reach the old portal through the old relay, from outside the border | not built | it shows that relay to another operator and to an egress, against P7, and fails when the relay is dead |
| give the client the old portal's address, signed | not built | it saves about 110 lines, but P7 says that no such address reaches a client |

**Keeping the portal** was tried in the model, with one seed: a move takes any ready home at its portal, even beyond its size. A cohort of 64 has few homes at
each portal, and often none. I expected it to show the censor more relays, and **it did not**: the peak was 11.51% either way in `enumeration`, 2.85% in
`4-daily-cry-wolf`, and 20.6% against 20.4% in `follow`. The model's censor does not aim, though. One that did would choose among a few homes
rather than 64, and nobody would ever leave a hostile operator; that was not modelled. It lost on the plain figure: it cannot reach 98%.

**How it works** is in [protocol.md](../docs/protocol.md#9-the-tunnel), and what it gives away in [the threat model](../docs/threat-model.md#a-session-that-moves). The choices:
- *The new portal is only a relay.* It uses the relay's trunk and the old portal's desk, so there is no new listener and no new cryptography. One TCP connection for each handover
  was not built: a stream would have bought a Sybil a handshake that passes no gate.
- *A session stays charged to its last relay.* Charging it to the portal that it comes through would have let Sybils park sessions in a share that honest movers need.
- *A handover only resumes, and ends with the client's connection.* Otherwise a client could choose its exit, or nest sessions to have its bytes cross between portals many times.
- *Portals learn desks from the council,* which keeps them in memory and cannot forge them.

**Resuming no longer waits.** The portal used to answer a hello with its count of bytes, before the client could send. Frames now carry their offset, so the client sends at once and the portal
skips what it has. It sends only 2 KiB before it hears, or on a line that freezes after 16 KB an upload could repeat the same bytes for ever. If the portal has forgotten the session, the client needs another dial.

| round trips from a new connection to the answer on | before | now |
|---|---|---|
| a new stream, with no other open | 1 | 1 |
| a new stream, with others open | 2 | 1 |
| an open stream, at the same portal | 2 | 1 |
| an open stream, at another portal | it broke | 2, and 2 between the portals |

**One way to be late.** A connection was doubted after 0.5 s and twice its dial, given up 2 s later, and on a frozen line given up at once. Now it is late after 0.4 s and one dial, and stays
until it is replaced or 45 s pass. To keep room for a lost packet, acknowledgements wait at most 250 ms, not 400. A false alarm adds patience to that connection, so that a slow portal does not set all its clients dialling.

**"No room" cost 6.4 s** because the byte that a portal sends when a burst has filled its gate for 200 ms carried the hint of a relay that is really full: 5 s, and up to half as much again. The hint is now 250 ms, and doubles
on each repeat. The relay already turns such retries away itself.

**The download that broke once in 90 runs** ([197](197-what-the-trials-found-next.md)) was traced at df5ca38, with a shortened copy of the test that printed the reserve. Two of 82 runs lost the download. In both, the demo's twenty relays had
chosen their desks so unevenly that the client's portal had only two or three, all in use, and the successor was at the other portal. The handover cures that.
Then 2 runs of 300 failed in another way: the demo said "ready" when the council had served its client, and the test's lookup, under a second later, found too few nodes answering. The demo now waits for a lookup too.
With the test unchanged, 300 of 300 passed at 5055db1, on busy cores.
