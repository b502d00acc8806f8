# 5640: who misses a portal

**The problem.** Two things that cannot be undone hang on whether a portal is dead or only cut off.

- A relay that loses power with its portal is silent at the sibling that searches for it ([463](bugs/463-a-sibling-searches.md)). Counting that silence once replaced a sound relay, when one partition cut both from the sibling and the council. So it did not count, and homes waited 4 minutes.
- A portal whose machine refuses a peer's dials has its handed-over connections reset ([1702](bugs/1702-a-refusal-between-two-portals.md)). The members were a second witness, but not while they were down or did not hear it.

In both, the portal that lives can still reach somebody: the gateways. Nobody asked them.

## The design

A portal that the members may not be hearing sends each gateway a signed pulse every second. So does one that wants word of a peer. It names the peers that it misses, and the answer lists those heard in the last 3.5 s, by the gateway's own steady clock.

| act | needs |
|---|---|
| end a peer's sessions | 5 s of refusals, and neither members nor gateways hear it. If one kind cannot be asked the other will do; if neither can, the sessions wait |
| give up a silent relay | the searcher, the members and the gateways all miss its portal; the searcher's controls answer; and 24 s of that, which with the time before a search are a starved relay's 45 |

A lead now names the relay's portal, which the searcher takes from enough members to include an honest one.

| party or fault | what it learns, or can do |
|---|---|
| a gateway | It learns that a portal has lost the council, or misses a peer. It saw the first already, and the egress's address. It can say that a dead portal runs: connections there then wait their two minutes, as after a power cut, and the home its 4 |
| gateways that deny a pulse | Nothing, if one honest one has it and answers |
| whoever replays a pulse | As a gateway that lies. So no clock is needed, which a portal in an outage may lack |
| a gateway that restarts, with any disk | It answers nothing for 3.5 s. Nothing is stored |
| a restore | Nothing. Pulses are signed for the network, and not the era |
| a censor that floods a portal until nobody hears it | Its relays fail over, or answer the searcher. To be shown a successor it must also knock the relay out for 45 s. It needs 5 s today (limit 49) |
| a stolen searcher | Nothing new. It could already report refusals |
| a gateway of revision 4 | It refuses pulses, and counts as down |
| a portal of revision 4 | It sends none, so the members alone speak for it. It cannot read a new lead, so until it is upgraded its siblings' homes wait 4 minutes, and nobody pays |

**What is given up.** A relay and its portal that are both cut off from every member, every gateway that answers, and the sibling, for 45 s, lose the relay its home, though clients may still reach them. That took 4 minutes. A relay alone that is so cut off has always lost it in 5 s.

| not built | why |
|---|---|
| An idle uplink from each relay to a sibling | It goes silent in the same partition |
| Two searchers must agree | The same, and it needs three portals |
| Wait the two minutes after every refusal | Each connection at a killed portal would hang that long, which two tests forbid |
| Gateways pass on signed, dated pulses | That would stop a liar's delay, but needs clocks in an outage |

**What failed.** At first a look in which the searcher doubted itself began the count again. A model that tested this on real processes saw 55 to 62 s in calm, 69 s after one pause of 2.5 s, and 197 and 275 s with one every 20 s. Such a look now just does not count, and a search takes one look fewer.

## What stays open

- **463, behind NAT.** Only its own portal can dial such a relay. That it has not failed over is all that a sibling knows, and a full sibling looks the same.
- **463, with no controls.** A searcher with no relays cannot show that its own line works.
- **1702, if nobody hears the portal.** Every party then sees what a killed portal shows.

**Cost.** Nothing in calm. In an outage of the council, one request a second from each portal to each gateway, on a connection that it keeps: by count, 225 small requests and signature checks a second at a gateway of the largest network. A first form listed every portal in each answer, which would have been 1.6 MB a second there.

**Tests.** `TestARelayThatLosesPowerWithItsPortalIsReplacedWithinTheMinute` and `TestAConnectionOutlastsALongRefusalWhileTheCouncilIsDown` were marked. `TestASearcherThatHasLostItsPathGivesUpNoRelay`, which undid the first attempt, passes unchanged. `TestAnySignOfARelayOrOfItsPortalKeepsASearcherFromGivingItUp` leaves each witness alone in turn. The first and third remainders have marked tests.
