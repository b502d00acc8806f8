# 952: A removed portal, four witnesses, a denied draft and a lone portal

## A removed portal's relays were replaced

**Problem.** `TestReplacingGatewaysAndPortalsKeepsIdentities` failed once in CI with a refused lookup, and then in 3 of 12 runs on starved cores.

Two guesses were wrong. The client had lost the newest roster when it was killed, but the grants verify without it. The lookups ran in a tight loop, but far below a node's limit.
The relays' logs had the cause: 0.4 s after the amendment, the user's relay reached the new portal and was told that it had been out of service. The ledger dismissed a removed portal at once, so a client that asked during the failover got a successor. The refusal was the old lease running out.

**Options.** Treating a removed portal as silent would hold its homes for 4 minutes, also after a stolen one was removed. Having it hand over before it stops needs its help.
Chosen: its homes wait 30 s, the time that a relay may take to fail over, if its operator has another portal. Otherwise they do not wait.

## Four witnesses (109)

[931](931-a-quorum-of-witnesses.md) chose two to save and three to restart, so that new homes outlast two dead servers. One liar could then hide a rollback. A wrong answer outranks a wait, so it is now three and three.
**Cost:** with two portals and two gateways, two that are down stop new homes and grants until one is back. A fifth witness removes that cost.

## A draft that only a hostile gateway holds (110)

| option | outcome |
|---|---|
| Both of two gateways save the draft | One dead gateway holds up amendments, and one that is being removed leaves the same case |
| The later era wins | A hostile member could complete a declaration that had lapsed |
| New fields in the poll | The portal, and each stand-in for one, needs a second file |
| **The draft rides in the checkpoint, which portals already keep unread** | Chosen. No portal changes |

A member signs an amendment once a quorum of all witnesses have its draft. It gives out its signature on a restore only once it has heard enough portals, and notes that on its disk first.
If one shows it a draft of its own, it withdraws the declaration, which has then never left it, and deposits the draft at the gateways. The next `restore` finds it there, as before. No portal can forge one.

**Cost:** a restore waits for the portals a little earlier than it did, since the new era had to hear them anyway.
**What remains** is limit 109: every honest holder is unheard or has lost its disk. With one portal and one gateway, the gateway's word alone is a save.

## A lone portal said `ok` (348)

It took a connection from itself as proof that it was open. Now only a sibling's connection or an attached relay counts. So a lone portal with no relay is unhealthy after a minute, whatever its firewall, and says that nothing has reached it from outside. That is true in both runs.
