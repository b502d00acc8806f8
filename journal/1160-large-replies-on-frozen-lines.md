# 1160: Large rosters and the lifeline, on a line that freezes

**Problem.** [1032](1032-frugal-connections.md) left a connection to a front at 9 KB, but could not cut one reply.
A roster of 7 members, 30 gateways, 46 portals and 8 lifelines has 9,151 bytes with short names. It just passed beside a pinned certificate and no signed fronts. A CDN's certificate, or those fronts, would keep every newcomer out.
With seven members the largest other reply, a home, had 3.4 KB. Clients fetch no whole directory.

| option | |
|---|---|
| The front door keeps any long reply, and hands it out by ranges | Not built. It is memory for strangers, and needs a bound and a timer |
| Each part is a request of its own, to any gateway | Not built. Gateways differ in their fronts, and nobody could be blamed for a whole that does not verify |
| **The gateway encodes the update again for each part, and one attempt fetches them all** | Chosen. A gateway that is slow over its parts is hedged as for any answer. A part costs it no more than a whole did |

The lifeline could already cut its stream anywhere. It lacked only the knowledge, which it now takes from the wallet when it dials.
It does not share the gateways' suspicion, which one slow answer can raise. In an overload that would make many clients dial the lifeline for every 4 KiB.
A connection that is left is now closed at once, and not after half a minute.

| | before | after |
|---|---|---|
| a newcomer's first page, with a roster of over 18 KB and nftables | none in 2 minutes | 11.2 s |
| 200 KB with every relay blocked, with nftables and no delay | no byte in 2 minutes | 5.2 s |
| 8 KiB each way on the lifeline, on a fake clock at 100 ms | none in 20 s | 6.1 s for the first, then at most 1.4 s |

**What remains.** Bug 442: only a relay teaches the wallet. If the freezing begins as the relay is blocked, the lifeline carries no page. The person moved after 11.7 s, for one voucher, but would be offline while the council is down.
Learning from the lifeline's own stall would need a trial too, as a braid has, or a mistake would never be undone.

Someone who was blocked in the second of their first page took 31 s to move, before this change too, and 9 s if they had browsed for ten. The cause was not looked for.
