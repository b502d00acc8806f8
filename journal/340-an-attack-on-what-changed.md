# An attack on what changed

**Result.** Someone who wrote none of it attacked the handover, the rule for paying, the poll and the report, the five seats, the ladder and the client's
state machine. No promise was broken. Six faults were mended, and five limits are now in the [threat model](../docs/threat-model.md).

The live figures are from the demo (4 members, 2 portals, 20 relays), one run each, on a busy machine. The hostile member was a build with a few lines
changed in its answer to a poll. The hostile portal was a test that signed with a real portal's key.

| attack | before | the rule now | after |
|---|---|---|---|
| one member changes its endorsement at each poll | each relay in service is briefed at 700 to 800 KB/s | only a member's first endorsement of a seat is news | under 1 KB/s |
| one member names a relay 390,000 times in each answer | every portal spends 0.4 of a core with its lock held; a client waited 2.3 s for 0.2 | a relay is looked at once for each epoch | 0.06 of a core; 0.2 s |
| one portal sends junk events, at 5 MB/s | every member's share of the pool is full, and 3 redemptions of 3 fail | a portal's events have 512 KiB of their own | 3 of 3, in 0.5 to 1.8 s |
| one portal invents 8,192 relays, and keeps 100 polls open at each member | redemptions take 3 s or fail; a member grows to 930 MB | two polls at once | 0.2 to 0.3 s; 210 MB |
| a portal names another operator's relay in an event | it counts as just changed, which puts off every move from its vacant home until the client's 40 s | only its own operator's word counts | a test; not run live |
| a client moves again while it is back on its former relay | that relay's day begins afresh, so it can be called for ever | the first day stands | a transcript; not run live |

**Options not taken.**
- *A rate for briefings.* The hostile member would use it up, and an honest seat would wait behind it.
- *A rate for a portal's events.* Some hundreds of flapping relays could use it up, and hold back their portal's verdicts. A share of the pool is free again with each block.
  Its cost is that a portal with more than about 1,400 relays to confirm at once needs a second report, 2 s later. That was not measured.
- *A watch only on the word of enough members to include an honest one.* It would stop one member from having every relay watched (60 bytes a second became 2,900), but
  each home's first complaint in a wave would wait for the third member's poll and not the first. Not built.

**What held.**
- *The handover,* live. A client could not open a session through another portal, or reach its own or an unlisted one, and the certificate names no address. With 5,000 streams held,
  3,850 handshakes a second begun and dropped, or junk behind each hello, 120 of 120 other handshakes got through, the slowest in 0.24 s. The far portal gave up to 0.9 of a core to it, and neither grew past 310 MB.
- *By reading only:* no way was found to a sixth seat, to a successor while a relay is heard, to a second home for one voucher, or to a gateway's hint long enough to make a phone climb.

**The ladder's price,** on the shipped seating alone. A Sybil hops on each rung until it meets only homes that it knows, and then once for every 40 honest vouchers, of 2,000.

| relays | first, on the two cheap rungs | on the rungs of 16, 64 and 256 | honest people in known homes at the end |
|---|---|---|---|
| 1,000 | 42 puzzles | 304, 1,152, 4,608 | all |
| 40,000 | 396 | 800, 3,200, 12,800 | all, but 77% of cheap re-hoppers |

So the price of shutting people out follows how many need a home, and is low when few do.

**Not tried.** A hostile portal at either end of a handover, a hostile relay against a real client, seven members, and portals with thousands of relays.
