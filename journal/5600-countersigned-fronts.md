# 5600: The council countersigns fronts

**Problem** ([1456](bugs/1456-a-gateway-can-mark-one-client.md)). A client kept whichever list of fronts had the greatest serial, on the gateway's word. So a gateway could give one client a list that nothing would ever replace, know it by that on any network, and know those whom it invited.

**What is needed.** A signature alone does not help: the gateway would have one list countersigned for each victim, and show it to nobody else. Two things must hold.

1. *No private list.* Whatever a client takes for countersigned, every honest server soon has too, or has a later one.
2. *Few lists.* Otherwise a list says when its holder was last online, to the second.

## The first design, which failed on paper

It kept off the ledger. Members voted for a gateway's list at a pace, and echoed any list that had an honest vote. Another model found three ways to a private list:

- A former council's threshold counted, so the founder of a network that had grown could countersign alone.
- Members forgot at a restart, so a gateway could gather a threshold one restart at a time.
- A later list made a member drop its vote before the others had echoed it.

All three come of having no agreed, lasting state. So that was not built.

## Design

| party | does |
|---|---|
| the state | Has one list for each gateway's entry. An entry of the ledger is the gateway's own `Fronts`. It takes four at once, and then one in 10 minutes |
| a member | Signs all of its state's lists together, for anyone, under the newest roster |
| a gateway or portal | Asks every member every 10 s, and gathers a threshold. The reply is empty if nothing has changed. A gateway offers its own new list at once |
| a client | Keeps the newest of those records. It dials its **agreed** fronts, and puts only those in links |

One record for all gateways, and not one for each, has a single set of votes and a total order. It also says that a gateway has *no* list. Without that, a former council's list for such a gateway would never be replaced.

A later list that only the gateway has signed is a **proposal**. Those are kept for outages of the council, and fenced in four ways:

- Servers take them only while they do not hear the council. Otherwise a gateway could give each portal another, every 10 s.
- A client takes them from a gateway only when it follows a link, and its portal's replace them.
- It dials one only if its link has that front, or *every* gateway is lost. One gateway's failing would not do, since that is the gateway's to arrange.
- They go in no invitation or private link. The operators' commands print them, since everyone is given that link.

## Attacks

| case | outcome |
|---|---|
| The gateway gives a newcomer a proposal, an old record or none | **That marks it until its first bulletin,** 5 to 25 s after it connects. No signature can show that a record is the newest |
| It changes its list every 10 minutes | **It learns in which 10 minutes a returning client was last online** |
| It uses its four changes at once | Each is replaced by a public one at the next bulletin |
| A hostile portal | Can withhold, as before. With a hostile gateway it can plant a proposal. A line that has been down loses every gateway, so that may then be dialled |
| Anyone replays an old list | Its serial is not greater |
| The members change, or the council is restored | There is a new roster, whose record outranks all earlier ones. After a lossy restore each gateway offers its list again |
| The upgrade | A client with no record dials what it has, as before. Any server offers the first list of a gateway, which may be too old to |

## A gateway that has lost its disk (2426)

It offers nothing until it has seen the agreed list. If that has a domain of its reserve which `replaced.json` lacks, it makes that swap again, and counts the domains above it as spent, since they are spent in order. It serves meanwhile.
A list of all spent domains would add up to 4 KB for each gateway to every bulletin, and says no more.

## 2428 is not mended

Members cannot see a block either. A stranger abroad really does reach the blocked front, so its reports look like those of a country in which one province blocks. Only reports that cost something would tell those apart.

## Cost

- An update that has fronts carries each list twice, and 66 bytes for each vote. Each gateway and portal sends each member a request every 10 s.
- With the council down and all agreed fronts blocked, a proposal works after 1 s if they are reset, 7 to 8 s if three gateways' are dropped, and 61 s if sixteen's are (fake clock).
- Until the council is upgraded, invitations name only the rosters' fronts.
