# 2840: Four wasted vouchers

## 2802: a starved relay says that it drops packets

**Cause.** A machine that loses clients' packets, and passes its portal's, looks blocked to both of them. Only the relay can know better.

| option | verdict |
|---|---|
| no evidence against any starved relay | People who are blocked from one whose kernel keeps their dials leave it within the minute today, and would wait 5 |
| the drops of the relay's own socket, at any time | One datagram with a bad checksum each second would keep a blocked relay's people on the lifeline |
| read the machine's counts every second | Four files a second, in every relay, for a rare fault |
| **read them for 5 s after a late timer** | Taken. A system with no such counts is assumed to drop |

The portal then dates its run from 2.5 s later. Clients already begin their 5 s again at a new run, so they needed no change. The 2.5 s cover the time until the next report, for someone who opens the app in a deserted home.

**What is left.** The first late timer only takes a reading, so the first report comes a check later. Packets that are lost outside the machine, or without a timer that is 0.5 s late, are a fault of the path (limit 324). The country's record does not show where its six lost theirs. No real kernel was made to drop packets.

**Tests.** `TestARelayThatSaysItDropsPacketsCostsNoVoucher` has a control in which the relay does not say so, and people pay. `TestARelaySaysThatItDropsPacketsOnlyInAShortage`.

## 1912: handshakes on a thinned line

**Trace.** The marked test paid in 8 of 100 runs. In three of four that were read, dials had reached the portal. The download that tests a suspect relay then filled the line, no whole frame came in the rest of the visit, and so the 30 s of patience ran out over several visits.
In the fourth the answers paused for 4 s, which is the longest that an answer puts off the verdict.

**Fix.** The wallet keeps that a failing relay's answers were thinned. No failure then counts in the first 30 s of the next visit, while something has been delivered in the last 30 s of waiting. A handshake with the portal counts as a delivery.
A first form applied to a visit of any length. At one datagram a second, scraps then kept a person for over 7 minutes.

**Cost.** A relay that passes only handshakes, and pretends to be thinned, keeps people whose visits are all that short until doubt ends, and not for a minute. It could already do that by saying that it is full (limit 44). One that is blocked, or swallows dials, is still left within the minute.

**Tests.** The marked test lost its mark. `TestShortVisitsOnAThinnedLineAreBorneUntilDoubtEnds` holds both ends of the bound.

## 1892: a limit, by a longer argument

The [argument](../1892-a-border-that-blocks-tls.md) was that a border can spare any witness that is not a relay. It overlooks one witness: **the same relay, at another port.** A border that shuts only port 443 passes that, and a strict one does not. It shows no second relay.

That witness does not end the limit, though.

- If the relay's router forwards only port 443 and drops the rest, both borders give silence.
- If its machine refuses the connection, so does a strict firewall that rejects what it forbids.
- A relay could prove its key at a second port. A border that drops an address once it has been dialled at 443 then looks like the strict one, which is the limit as it stood.

So each design has a pair of borders that it cannot tell apart, and one of them costs a second voucher. A second port would make that pair rarer. It would also mark the client, and make a relay unlike a web site, so it was not built.
The marked test's border was the same function as the first in `TestABorderThatLooksLikeTheOtherKindCostsOneMoreRelay`, which bounds the cost. It is deleted.

## 1434: two limits, and a bug that stays

The [arguments](../1434-homes-out-of-seats.md#what-it-would-have-left) for a spent budget and a retired home hold on a second reading, and are limit 2840. Only their numbers are choices.

A home that is within its budget and has no seat is no limit, since other designs serve it. Each breaks another promise:

| design | what it breaks |
|---|---|
| grants of four epochs | every home's 72 hours without a council become 24 |
| vacating a dead relay's seat, or a free move to a new home | a hostile portal can show one identity over five relays in an epoch (P3) |
| one more short seat | It only makes the case rarer, and more homes have grants for 6 to 12 hours (bug 1430) |

None was built, and the bug stays open.
