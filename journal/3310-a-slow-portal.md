# 3310: A slow portal

**Problem.** In [the whole country](2962-all-of-surge.md), two portals of 42 were short of processors, and their people made 57% of the slowest hundredth. Nobody behind them could decide, 2,758 had no traffic within 8 s, and movers were still sent to their relays.

**The limit.** The other 40 had room. So all but those whose relay died could be served as soon as anyone else, plus the time that it takes to notice and to hand a relay over: about 2.5 s and 4 s. Only the portal that holds a dead relay's uplink may report it.

**Brought on** by `scenarios/slow-portal.toml`: 90 relays and 690 people online, of whom 179 are cut off. One portal of three gets 0.04 of a core, a third of what it uses in calm. It has 48 of the 179.

## What a trace showed

| who | why they waited |
|---|---|
| blocked, behind it | Its handshakes took 2 to 11 s, so no run lasted, and there was no fact to decide by |
| movers and successors | It still reported, so it was not silent, and its relays were drawn like any others. In one run the median mover had moved at 7 s, and had a first byte at 18 |
| on the lifeline | A call names the portal that has the client's session. The lifeline took another only if that one did not answer a ping, and a starved portal answers pings first |
| dead, behind it | Its rounds failed, so they counted for nothing |
| blocked, behind a portal that was only *busy* | See the last section |

**A wrong guess** was that the portal needed better priorities. It has had them since [2621](2621-a-starved-portal.md), and its reports did go out. With a third of the time that it needs, no order of work is enough. The work must go elsewhere.

## The change

A portal that has been behind for 2 s of the last 5 is **strained**. [The protocol](../docs/protocol-relay.md#an-overloaded-portal) has what follows: the council puts its relays last, lifelines take calls to its siblings, and it hands over the relays for which it cannot vouch.

| choice | not taken | why |
|---|---|---|
| A preference | Count it as silent | That would start the 4 minutes to a successor for sound relays, and all portals may be strained at once |
| For a third of the portals at most | For any number | A censor who had its relays at one portal, and flooded the rest, would get nearly every new home |
| The portal tells the lifeline | The lifeline times its answers | A caller who sends nothing makes a portal look slow |
| Hand over only watched relays without a run | All that are watched | A move begins the run again, and costs 3 s of warm-up. A portal that copes is quicker |
| Hand over the rest after 10 s, if timers are late | At once | Each of their people then makes a handshake in mid-wave. One relay's flood of handshakes strains a portal too, but leaves its timers prompt |
| A mark in `MemberReport.Silent` | A new field | No stored format changes |

Not dialling suspects that nobody asks about was built too. It left dead relays in the reserve unfound, against `TestAStarvedPortalFindsTheDeadInTurn`, and was dropped unmeasured.

The bound of a third did not hold as first built: see [3490](3490-breaking-prepared-homes-and-strain.md).

## Measured

On four cores of a busy machine. Old and new ran in turn, and the shortage ends 37 s after the wave. Nobody paid by mistake, and no promise was violated. The first run of the old code and the second of the new had a full machine.

| three runs each | before | after |
|---|---|---|
| a relay within 15 s | 31%, 54%, 31% | **73%, 58%, 79%** |
| the wait for one, p50 | 28.8, 14.0, 18.5 s | **8.9, 14.9, 10.6 s** |
| after one move, p99 | 44, 39, 31 s | 19, 36, 15 s |
| if the relay died, p50 | 39, 37, 37 s | 30, 26, 29 s |
| traffic by any path within 8 s | 82%, 85%, 100% | 99%, 82%, 86% |
| the same, p99 | 39, 11, 5.5 s | 7.7, 16, 11 s |

The parts were not switched on one at a time, so what each gained is an inference: the median is the council's, and the p99 after a move is the handing over's. Before, those whose relay died waited for the shortage to end; now the portal recovers within it, by shedding.

**The lifeline's part shows no gain within 8 s.** The portal was found strained 1.5 to 2 s after the wave, and its people's first calls had left by then. A client waits 3.5 s for a call before it makes another, or 8 s if there is one lifeline. A fourth run, with two lifelines, had 87% and 9.7 s.

## A portal that is only busy

In the fifteenth of the country, 1.2 to 1.5% decided at 13 to 18 s, and nearly all had fetched a page just before the block. A connection that stalls in its first 15 s counts as a failure, which a busy portal could explain. So those people's 5 s began again whenever the portal's `carrying` moved, as it does while movers arrive.

But their dials had never reached the relay, which no portal explains. The 5 s now begin at the latest a round trip after the first such dial, as they do for someone who has just opened the app. Behind NAT a dial needs the portal, so the old rule stays. In `blocked-at-a-busy-portal.txt` the client pays after 6.1 s, and before it had not after 9.

## What stands in the way

- **A dead relay behind a strained portal** takes 22 to 37 s. A sibling's miss alone would replace a sound relay whose answer is waiting unread, whenever that sibling has lost its path.
- **The first call to a lifeline.** The lifeline could end a portal's unanswered calls as soon as it hears that it is strained.
- **A portal's cost** was not cut. In the fifteenth's first 15 s, clients' handshakes were 16% of its profile, dials of relays 11%, the scheduler 10% and connections to sites 6%.
  Ending a blocked relay's watch sooner would save at most eight of its handshakes, all after the peak. It would cost each latecomer a new run, and was not built.

[2933](2933-a-portal-near-its-limit.md)'s dead relays that went unreported have not come back since [3120](bugs/3120-trying-to-break-quick-verdicts.md). In three runs of that bench all 125 were reported, the last of them after 5.7, 4.7 and 9.6 s.
