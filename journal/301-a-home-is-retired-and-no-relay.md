# A home is retired, and no relay is

**Result.** A home gets no more relays once as many have paid to leave it as still use it. It keeps the relay that it has, and no volunteer
is told that they are blocked. That replaced the peers, medians, terms and remembered addresses of [136](136-retirement-ends.md) and [186](186-retirement-beside-peers.md).

**Problem.** Five forged resets retired a relay for everybody. In `recurring-block`, 2.5% of relays were retired with nothing wrong with them.

**Why "half have left" once lost the siege.** Tried on f12a0c8, `siege.toml`, one seed:

| | served on day 60 | least reserve | relays seated again after people had left them |
|---|---|---|---|
| the rule of 186 | 75.8% | 11.8% | 0 |
| half have left | 41.7% | 3.9% | 387 of 116,259 |
| the same, and such relays are never seated again | 39.6% | 3.6% | 0 |
| the same, and a retired home's relay no longer counts as capacity | 77.0% | 5.8% | 2 |

The guess was that blocked relays were being seated again. It was wrong: they were being *counted*. Homes were sized for relays that nobody could
use, the reserve fell to its floor, and there that seating made people queue. Now homes grow with the shortage of the reserve itself, and a voucher
is not refused while any home is open ([300](300-the-ladder-alone.md)). So blocked relays still count, and the siege is not lost: 99.75% of asks hold.

**What it costs.**
- Half a home takes longer to leave than five people, and a relay that dies meanwhile gives the informer a successor. The mean known after one strike rose from 2.0% to 2.2%.
- A home where Sybils are the majority is never retired. Under the old rule five honest members were enough, so a steady flood kept 10% of relays, where it now keeps about half. But a censor that bought in bursts had no honest members among its own, and kept 60%.
- Those who stay in a retired home pay one voucher when its relay dies. They are never more than those who left.
- A volunteer whose address really is blocked is not told.

**Left.** If every member of a home leaves, its relay becomes a suspect spare, which is drawn last. A new home may have only one member, so in `recurring-block`
up to 102 of 4,000 sound relays end the run idle, and 710 of 40,000. Nobody loses a relay by it. The old seating idled such relays too, and did not count them.
Not built: offering such a home again after a rest, which would triple the victims of each home that really is blocked.

Treating suspect spares as other spares changed nothing in `habits-siege` or `habits-daily`. They stay apart for small networks, where by reasoning people
would otherwise pay to move between two blocked spares while a working relay could be shared.
