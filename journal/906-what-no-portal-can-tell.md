# 906: What no portal can tell

[905](905-one-machine-for-a-relays-state.md) ends the wrong payments of bugs 122, 324 and 325, and most of 348. Each case below has two runs that look the same to every honest party that could act, and need different answers.

**47, a lost path.** In one run a relay loses power. In the other it loses its paths to every server that can reach the council, and keeps those to its clients.
No server hears from it in either. Its clients could vouch for it, but the run is the same if none is online, or the one that asks is the censor's. The first run needs a successor within some bound, and the second then gets one too.
A design can only choose the bound. Ours is 1.5 s where two portals with sound controls both miss it, 20 to 30 s with one, and 4 minutes with none. A relay that a sibling reaches but that attaches nowhere for 30 s does not serve, so replacing it is no mistake.
Two portals that both lose all their paths used to replace the relays of one that had three or fewer. That is fixed: a sibling now tests itself while it looks.

**49, a flood or a used cap.** A relay whose line is full gets no packet through, and nor does a dead one. A port whose queue a flood keeps full takes no handshake, and nor does one whose router has lost its mapping.
The relay could report a flood, but so could a hostile one that wants to keep its users, and it serves nobody meanwhile in either case. A censor's download and an honest user's use up a cap alike.
In each pair one run needs a successor. So the harm is bounded by the budgets, and not by detection. The port is new: it used to cost its users a voucher instead.
A flood must now stop every handshake for 2.5 s, again and again for 20 s. One that lets a handshake through every 2.3 s earns nothing.

**324, outages between handshakes.** In one run a port is shut just while each of a client's attempts arrives, and open whenever anyone else dials. In the other it is blocked for that client.
Nobody sees a difference, however often the portal dials, and the relay does not see packets that are dropped before it. Each fact states its longest gap, so one outage is never enough: it takes two or more that catch every attempt.

**348, a firewall around a lone portal.** In one run no volunteer has come. In the other a firewall drops their packets, and lets the machine's own through. Nothing reaches the portal in either.
Only a party outside that knows the ingress could tell, and P7 keeps that from all but relays and siblings. With a sibling the case is fixed, and so it is if the firewall stops the portal's own dial. The first volunteer who tries is told that no portal answers.
