# 5600: The council countersigns fronts

**Problem** ([1456](bugs/1456-a-gateway-can-mark-one-client.md)). A client keeps whichever list of fronts has the greatest serial, on the gateway's word. So a gateway can give one client a list that nothing will ever replace, know it by that on any network, and know those whom it invites.

**What is needed.** A signature alone does not help: the gateway would have one list countersigned for each victim, and show it to nobody else. Two things must hold.

1. *No private list.* Whatever a client takes for countersigned, every honest server soon has too, or has a later one.
2. *Few lists.* Otherwise a list says when its holder was last online, to the second.

## Design

The gateway signs `Fronts` as before. A member's vote is `Sign("countersigned fronts", body)`. A list with a threshold of one roster's votes is **agreed**; any other is a **proposal**.

| party | does |
|---|---|
| gateway | Fetches the agreed lists from a member. Then it sends its own to every member, until that is agreed |
| member | (a) Votes for a list that its gateway has signed, with a greater serial than any that it has voted for: 4 at once for each gateway, and then one in 10 minutes. (b) Asks every other member for its lists and votes every few seconds, and votes for any list that has enough votes to include an honest one, whatever the pace. It gives its lists and votes to anyone |
| gateways, portals | Ask a member, chosen at random, as well as the gateways, every 10 s. They pass on the newest agreed list of each gateway, and a later proposal if there is one |
| client | Dials agreed fronts, or else the roster's entry. **Only those go in links and invitations.** It dials a proposal only once the agreed ways of *every* gateway have failed. It takes proposals only from its portal, whose copy replaces those that it had, and from the gateways of a link that it is following |

Rule (b) gives the first property. A threshold has more honest votes than there are hostile members, the honest publish theirs, so every honest member adds its own, and the list is agreed in public though the hostile withhold theirs.
Rule (a) gives the second: each agreed list has at least one honest vote of that kind.

Nothing is in the ledger, or on a member's disk. Votes travel after the old encoding, so a program of revision 4 reads the same bytes as before.

## Attacks, on paper

| case | outcome |
|---|---|
| The gateway gives one client a proposal | Not taken, unless it is following that gateway's link. Then it is in no invitation, and its portal's first bulletin removes it |
| It refuses everyone at its agreed fronts, to drive each to a proposal | Clients go to another gateway. That needs every gateway to fail |
| It gives each member another list | None gets a threshold, or those that do are public. It spends its own pace |
| It and a third of the council | Up to one list for each honest member in 10 minutes. Each is public, or has a public successor |
| It gives a newcomer an old agreed list | **That marks it until its first bulletin,** or first answer from another gateway. No signature can show that a list is the newest. A client makes invitations only from spare vouchers, which it earns while connected |
| It changes its list every 10 minutes | **It learns in which 10 minutes a returning client was last online,** which it shares with all who left then |
| A hostile portal | Can withhold, as before. With a hostile gateway it can plant a proposal, which is dialled only when all else has failed |
| Someone replays a gateway's old list to members | Its serial is not greater. A member that has just started may vote for it, which spends one of its four |
| A member restarts, loses its disk, or the council is restored | It forgets its pace, and learns the agreed lists from the others, or from the gateways, which send theirs with the votes. Votes name the network and not the era, so they stay good |
| The members change | Any roster's threshold counts. A threshold of former members can already give a newcomer false rosters |
| The council is down | New fronts spread as proposals, as fast as before, and are dialled some seconds later. `hopscotchd fronts` still prints a link with the operator's own. Invitations have the last agreed ones |
| Upgrade | Stored lists open as proposals. They are agreed seconds after a threshold of members and the gateway have been upgraded. No list is signed again |

## A gateway that has lost its disk (2426)

It offers nothing until a member has shown it the agreed list. If that has a domain of its reserve which `replaced.json` lacks, the file has gone back. The gateway records that replacement again, and counts every domain above it in `reserve` as spent, since they are spent in order.
A list of all spent domains would add up to 4 KB for each gateway to every client's bulletin, and says no more.

## 2428 is not mended

Members cannot see a block either. A stranger abroad really does reach the blocked front, so its reports look like those of a country in which one province blocks. Only reports that cost something would tell those apart.

## Options

| option | why not |
|---|---|
| The gateway gathers the votes | It keeps the result for one victim |
| An entry in the ledger | It gives one list in each period, where this gives up to one for each honest member. But it needs new state, a migration and a switch in the roster, and members must still exchange signatures |
| An amendment for each change | Every newcomer fetches every roster, for ever |
| No proposals | An outage of the council, or the upgrade, would shut out those whose older fronts are blocked |
