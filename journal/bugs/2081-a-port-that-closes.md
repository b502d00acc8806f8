# 2081: A relay whose port closes tries no other door

**Found by** an independent model's test of the fix of [1754](1754-a-new-address-on-the-lan.md), which mended only one cause of a closed port.

**How it showed.** On the fake clock, a default relay enrolled at an open port, which was then closed. In four minutes it tried no holes, in 2 runs of 2.

**Cause.** A relay's identity follows from its door, so it keeps the one that it enrolled with. Leaving it was built for 1754, and failed: the council keeps the address's place for the old identity.

**Options.**

| option | result |
|---|---|
| Leave the door for good | Built for 1754, and dropped: a port that was closed for minutes cost hours |
| One identity for all doors | Not built. Tokens, grants and registrations all bind a key to one contact |
| Let the council free the address at once | Not built. The wait keeps anyone from passing relays through one place faster than they are proven, and keeps a neighbour from taking it during a short outage |
| Take the doors by turns, until the council has the relay at one | Chosen |

**Fix.** The relay saves the door at which the council last had it, and starts there. It leaves a door 80 s after the portal has found it closed. At any other door it stays as long while the council does not take it, and then goes round. A first version waited 160 s, to outlast a router's lease. With the portal's own delay that passed four minutes in most runs, and it was needless, since the relay comes back. So whichever comes first wins: the old port opens, and it is the same relay again, or the address comes free after six hours, and it is a new one. Meanwhile it says `unreachable`, and names the port. Those hours are bug 2464: see [2460](../2460-trying-to-break-relays-and-exits.md).

**A router that grants another port.** The relay used to give such a mapping back, and tell its volunteer to turn on what was on. It still prefers its own number, by any protocol. Failing that it takes the router's, saves it, and asks for the same after a restart. It changes to that port only once a portal has found the present one closed, since a router also refuses a port that is forwarded by hand. The mapping is kept while the identity changes, or a router that draws ports at random would never let it settle. The change costs a second puzzle.

**What failed.** The first version took another port at once. `TestThePortFollowsANewAddressOnTheLAN` then failed: miniupnpd offers another while the machine's last address still has the lease, so a move from cable to wifi would have made a new relay. A relay that has held a port now insists on it for three minutes.

**Tests.** `TestAnEnrolledRelayWhosePortClosesTriesAnotherDoor`, `TestARelayGoesBackToAPortThatOpensAgain`, `TestARelayUsesThePortThatItsRouterGrants`, `TestARelayKeepsAPortThatIsForwardedByHand`.
