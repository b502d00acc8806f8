# One rule for paying

**Result.** A voucher is spent only if the relay was answering its portal while the client was failing to reach it.
`blips.toml` spent 5 and 0 vouchers in the first two runs, on a starved machine. After two more guards (a *hasty* first complaint, and 5 s before a home is vacant: [protocol](../docs/protocol.md#8-when-the-relay-is-silent)) it spent 0, 0 and 0 at 0b6923d.
`quick-restarts` had no mistake in four valid runs here, but others' runs of it found the need for those guards. It is one rule with exceptions again, and the servers' code for it grew by about 100 lines.

**Problem.** Four rules stood in for that one ([195](195-one-request.md), [215](215-offers-from-outside.md)): a *certain* complaint and a ping answered within a second;
a ping's answer speaking for the next second; a departure speaking for the next minute; and hanging up. Each let a relay that had only been away be taken for blocked, and one mistake
made the home's next ones likelier. In `blips.toml`, where lines drop for 0.9 s and nothing is blocked, 53 to 63 vouchers were spent.

**Choice.** One ping cannot say what was so before it. So a complaint starts a *watch*: for a minute the portal pings that relay several times a second, and tells the members
"steady from S to A". A complaint carries the time T of its latest failed dials. It is a block if S ≤ T, and A is fresh. Otherwise the answer is Alive, and the client dials and complains again.

- That is one fact for the whole home. No complaint after the first waits for the portal.
- A late, copied or replayed complaint proves no more than it did at first, so members keep no memory of complaints or departures.
- A portal's own stall breaks every run, and so does a relay's restart.
- Redeeming, checking in and complaining are one request, with one answer.

| option | why not |
|---|---|
| Believe one ping if it is answered on time | An outage that ends between the client's last SYN and the ping passes for a block. By arithmetic that is 200 ms of each 900 ms blip. Not built |
| Hold the first complaint until the client could have hung up | As slow as a second complaint, and rests on a withdrawal that a front need not pass on. Not built |
| Ping every relay in service all the time | Nobody would be first, but idle trunks would have a rhythm, and cost a portal most of its work. Not built |
| Believe one ping while many homes are being left | A second rule, and Sybils could switch it on. Not built |
| Have gateways or nodes serve the portal's word | See [291](291-a-wave-at-the-council.md) |

**What it costs.**
- A home's first complainer needs a second request, and waits about 2.0 s in all, where the guess was 1.65. They are over 1% of `brief/rush`, whose p99 is therefore 2.0 s (one run, on a loaded machine).
  They are under 1% of `flash-crowd`, which is still to be run three times.
- Any member of a home can keep its relay watched, and the volunteer's ISP then sees five to ten small packets a second. That member knows the address already.
- A hostile member can now spend any offer, where it could spend only certain ones. Clients offer only when loss cannot explain the failure, which is what certain meant.
- A hostile relay that is late on purpose is never steady, and keeps its users until the 40 s deadline.
- An outage under about 0.4 s is not seen. At first, neither was one that began in the last 0.3 s; the relay must now have been heard after T.
- Just after a late answer the portal allows the relay longer gaps, for a second or two.

**Checks that changed.** `outsider` objected to a voucher spent on a complaint that was not certain, unless someone had lately left. It now objects to one spent over dials that a short pause swallowed,
and no departure excuses anything. Its pauses used to be met by hanging up, and were only counted. Now nobody hangs up, the complaint is replayed afterwards, and a spent voucher fails the run.
