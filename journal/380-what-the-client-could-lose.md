# What the client could lose

**Result.** About 180 lines were removed and 150 moved out of `hopscotch`; plainer comments put some 30 back. The aim was 1,000, and it is **missed**. Nearly all that is left keeps a promise,
closes an attack that has a test, or sets what a person waits in a wave.

| gone | lines | cost |
|---|---|---|
| headers and shards saved in the wallet, for four epochs ahead. A running client holds the last shard and two headers | 80 | the first lookup after a launch takes two more round trips. A launch that needs a new relay sends one more request, beside its complaint |
| the terminal's redrawn line, bar and countdown | 55 | a line for each change, and for each tenth of a puzzle. Of two failed connections within 10 s, only the first is explained |
| the cache of unsealed contacts | 10 | a pairing for each relay in each lookup |
| reading `Retry-After` | 15 | always 2 s and jitter. Gateways send 1 to 3 s, and the client took 4 at most |
| `client.Config.Network`; a second timer for a puzzle's progress; a wrapper round the proxy's dialer | 25 | an app needs a link. Progress is reported once a second |

**Put back:** UDP through a proxy, for clients (cut in 83292ab). Portals need the same 135 lines, so nothing was saved in all, and a proxied client paid a voucher to leave a sound `udp` relay.
`TestClientWithEveryGatewayBlockedLearnsANewOne` caught that. A client whose proxy has no UDP does not know so in advance, and learns it as it learns of a blocked carrier.

**Measured,** on a busy machine. The small wave is `brief/rush` with 30 nodes, 150 relays, 7,500 clients of whom a fifth are online, and a crowd of 800 in 20 s, on six cores.

| | before | no saved headers | and the next header fetched ahead, as kept |
|---|---|---|---|
| small wave, the crowd's p50 / p99 | 1.07 / 2.41 to 2.48 s | 1.07 / 2.22 to 2.51 s | 1.07 / 2.27 to 2.44 s |
| small wave, those online | 3.21 to 3.51 / 3.54 to 3.89 s | 3.34 to 3.40 / 3.61 to 3.62 s | 3.20 to 3.41 / 3.68 to 3.74 s |
| `slow-line`, one run: the crowd | 11.4 / 21.3 s | 11.6 / 21.0 s | not run |
| its lookups' p99 | 6.9 s | **11.7 s** | not run |

The small wave had three runs before, and two in each other column. In four early pairs those online were about 0.1 s slower at the median without any header fetched ahead. That may have been noise, but early in an epoch every connected client would
have fetched the header in the same second, so the next one is fetched ahead. The whole `flash-crowd` and `wave` were not run for this. Nor was the worst line of [286](286-what-the-request-layer-could-not-lose.md), where
13 people waited over a minute without saved headers, against 3.

**Did not pay.**

| cut | saves | why not |
|---|---|---|
| the cork | 95 | `slow-line` went to 12.3 / 23.4 s, with `Cork` returning its argument. It also sets how many packets begin a relay's flow, and the border's rules ([190](190-two-sizes-for-each-relay.md)) would have to be run again |
| copies on a slow line | 30 | a fifth of the p99 on rough lines ([196](196-on-a-rough-line-count-packets.md)). Not tried again |
| one connection to a gateway, and no pool | 20 | behind a front with only HTTP/1.1, a slow council would hold up the lookup that stands in for it. Not tried |
| timing a dial to a gateway from each request's start | 25 | each round would wait afresh for a mute guard. Not tried |
| dialling a relay only for the time, and guessing the epoch from a gateway | 80 | P1, for a wrong clock while the council is down |
| packages `client` and `connect` as one | 70 | the hooks that show secrets to tests would be in the public API. Not tried |
| metrics out of `hopscotch` | 180, moved | the demo and the end-to-end tests wait on the health of clients and relays |
