# 1043: The nearest of three portals

**Problem.** Relays chose a portal at random, and again at each failover. A far one adds its round trip to every request. When portals were added, relays stayed at 17, 0 and 0.
But a portal learns the address of any relay that measures it, so "measure all, and take the nearest" would show one stolen portal every relay.

| option | |
|---|---|
| Rank by a hash of the address | The first plan. Portals announce their own addresses, so one could change its port until it had been among every relay's three |
| **Rank by a hash of the portal's key, under the relay's secret** | Chosen. Only the council changes a key. A new portal takes its share, and shows the others nothing new |
| Time an exchange with the enroller | A busy portal would seem far |
| **Time TCP's handshake** | Chosen. A proxy can fake it, but only to relays that it sees anyway |
| Eight handshakes with each, over seconds | Built first. The relay then came back to the enrollers after it had joined, and again if it restarted meanwhile. Now three begin at once |
| Move whenever the first in rank changes | It would spread relays with no word from a portal, but move a third of them for no gain when a third portal comes |
| **Move only for 20 ms, or from a portal outside the three, and only while idle** | Chosen. Portals even out the rest, by asking their surplus to go |

A portal that claims to be empty can have its siblings ask relays to go. Those then try only their own three, so it sees no more addresses. But it would carry more of them, so a portal must not take a sibling's count on trust.

**Cost.** A portal sees three times its share of relays: all of them, if its operator has three portals or fewer. A new relay is also seen by the portal that its link names.

**Left.** A failover goes down the whole ranking if nothing answers, so a relay whose own line was down may call any portal as it comes back. Siblings that are flooded send relays down the ranking too. Neither is new.
A relay that always has clients never moves for distance.
