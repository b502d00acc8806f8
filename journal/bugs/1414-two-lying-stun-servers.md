# 1414: two lying STUN servers

**Found** by an independent model's reading of the journal and the guides. Two STUN servers that lie together learn any relay behind NAT that a client dials: they name their own address, and the relay sends there.

**Cause.** Two that agree were believed.

**First fix,** in part. The first two to agree won, so listing more servers gave liars more chances. Most of those that answer had then to name the address, and the slower ones got half a second. That left two of three, and any two while the rest were silent.

**Fix.** It takes three, at different addresses. Members and portals count STUN as down once fewer answer them, so nobody pays for that. A client that has dialled from an IP on its present network needs only two to name it again, since liars gain nothing by that. Its survey needs three all the same: otherwise it would buy a relay that it could not dial after a restart, and pay again.

A stored roster that lists just two keeps the old rule, or its relays would serve nobody after the upgrade. Its members warn, and no new such list is accepted.

| rejected | why |
|---|---|
| An opener with a small TTL, which reaches no liar at all | The relay must learn how deep its NAT is, and only its portal could tell it. But beacons have already opened to the portal any NAT that filters by address alone. It would vouch for a relay that clients cannot reach, and they would pay |
| The gateway as a third witness | It sees the address of TCP, which a provider's NAT may draw from another pool, and any number of gateways may be hostile |
| The client sends to the address, to see whether that is its own | A liar sends it back |
| Believing two after a long wait | That buys time with a relay |

**Cost.** A dial waits for the third answer, and not the second. Three listed servers, as the guide used to advise, have none to spare. On the fake clock, with two left, a running client kept its relay and a new one stayed on the lifeline for the 7 minutes tried, and neither paid. With all but two blocked at the border the person paid once, after 5 minutes, for an open port. If a network has no open port, that person stays on the lifeline until the list is amended.

Three liars still learn relays. A client can know its address only from others, so some number always will.

**Tests.** `TestTwoLyingSTUNServersLearnNoRelay`, which now lists a third server, `TestOnlyAQuorumOfSTUNServersThatAgreeIsBelieved`, `TestNoNewListHasJustTwoSTUNServers`, `TestTheLossOfAllButTwoSTUNServersCostsNothing` and `TestABorderThatPassesOnlyTwoSTUNServersCostsOneMove`. The fake clock's networks now list four servers, so as still to have one to spare: `TestARelayBehindNATIsReachedWithoutTheCouncil` stops one, and failed with three.

**Still open,** as [a second reading](../5453-a-second-reading-of-the-fixes.md) showed. A stored list of two keeps the old rule, and two liars beside one honest answer still choose the port. Each has a marked test. So has the loss of one server of three, which two fault tests demanded until their worlds were given a fourth: that is bug 5454.
