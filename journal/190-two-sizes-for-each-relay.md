# Two sizes for each relay

**Problem.** In [153](153-shapes-and-the-rules-that-find-them.md), rules on windows of 16 bytes found 10 to 22% of new relays, against a target of 5%.

**Why.** Three causes, from reading the captures.
- Each side showed about 13 sizes in a flow, out of some 1,200. So any window held one of them for about a sixth of the relays. Jitter and many sizes, meant to hide us, were what gave us away.
- `udp` had one largest datagram for both sides, from a range of 116. `web` cut its request by the sizes of the flight inside, and so left a last piece of about the same length at every relay.
- **The test had a flaw.** Chromium leaves names to its proxy, and shadowsocks had no resolver. So about 1,000 of the 1,136 flows that stood for the class of random streams were a hello with no
  answer. They now resolve. The learner is unchanged, and the table has the new design against the old class too.

**Options,** by `go run ./border rules`, with the shipped tunnel and carriers in one process. Each cell is of 100 new relays, found by the best of twenty rules: exact sizes / windows of 16 / any range. One run a row,
at load averages of 60 to 200.

| | `tcp` | `udp` | `web`, nginx | bytes up: `tcp`, `udp`, `web` |
|---|---|---|---|---|
| as in 153, old class | 3 / 12 / 100 | 3 / 21 / 100 | 17 / 21 / 99 | 9,600, 13,600, 12,700 |
| as in 153 | 2 / 7 / 98 | 3 / 24 / 100 | void | 9,200, 13,100, 12,300 |
| no cutting, a constant padding (5b60f2f) | 22 / 22 / 100 | 2 / 17 / 100 | void | 6,800, 10,800, 9,800 |
| **two sizes** | 3 / 5 / 100 | 2 / 3 / 100 | 13 / 11 / 100 | 7,100, 11,600, 10,600 |
| the same, old class | 3 / 8 / 100 | 2 / 5 / 100 | void | 6,900, 11,500, 10,400 |
| the same, with nginx's buffer at 16 KiB | 2 / 2 / 100 | 1 / 6 / 100 | 21 / 21 / 100 | 7,200, 12,100, 10,400 |
| the same, with up to eight empty records in the first second (27847d3) | 3 / 1 / 100 | | void, but 100 in any range | 8,200, , 11,900 |

*Void:* those runs reused an earlier capture of the other traffic, whose certificate was a byte longer or shorter, and the learner found that. The benchmark no longer reuses captures.
Two earlier runs without cutting, against a class that was only half mended, found 100 on `tcp` and `web` by where full segments fall. [193](193-the-carriers-on-real-processes.md) has the figures for real relays.

**Choice.** For its first 16 to 31 packets a side uses one small size and one large, and a handshake message has a padding of its own. It sends a quarter fewer bytes than before on `tcp`, and a seventh fewer on the others.

**What is still missed, and why we stopped.**
- **Wide ranges find every design.** The learner needs only a box that none of 700 to 900 other flows is in. Those begin in about five ways, from two clients and two servers, and neither server has a post-quantum key.
  Our portal's hello alone is longer than their whole first answer. When cover broke up the bursts, the learner took "the first packet has 561 to 1,254 bytes" instead. To pass, we would have to copy this test's own servers,
  which would cost round trips and gain nothing at a border. A real border's false matches are unknown.
- **Two sizes are a pattern too.** A rule that compares packets, such as "the first two are equal and not full", would find most relays. The learner has no such rules. It needs none, having ranges.
- **nginx** passes a download on in records of 4,113 bytes, and full segments, which often fall at the same place. A larger buffer made that worse, since stock servers do not have it.
- **Caddy** sends TLS's closing alert, of 24 bytes, when a client leaves. Every visit in the test has the same number of turns, so that is always the same burst.
