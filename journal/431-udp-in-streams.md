# UDP, in one stream for each target

**Result.** A stream whose target ends in `/udp` carries datagrams, each after its length, and the portal gives it a connected socket. So the exit policy, the quotas of sockets, memory and rate, and a
session's survival of a move all apply with no new code. A test kills the relay during an exchange, and the target goes on seeing the same address and port.

On the demo, under Dante's `socksify`: coturn's STUN client was told the portal's egress; dnsmasq answered a query, and logged the egress; and coturn's TURN client got back 500 of 500
datagrams of 1,000 bytes, sent 20 ms apart. `dig` did not work, because `socksify` let its datagrams go without their SOCKS header. No real call was made, and nothing was measured on a lossy line.

| design | for | against |
|---|---|---|
| **a stream and a connected socket for each target** | only the target can answer; the policy is checked once | a symmetric NAT, so two people behind strict NATs need TURN |
| one stream and one open socket for each association (not built) | more calls connect directly | the policy and a lookup for each datagram; a client could run a public server on the egress |
| real datagrams over the `udp` carrier (not built) | no stall after a loss | one carrier only; needs a second encrypted layer, and a second path through the uplink, which is TCP |

## Abuse

- **Flooding a third party.** TCP needs the victim's consent, and UDP does not. A session may send 100 datagrams a second to targets that have not answered in 30 s, however many streams it opens, and 2,000 in all. The
  client must send every byte of payload itself. A Sybil can open more sessions, up to its relay's share, and a DNS server always answers. So this slows a flood, and only `-max-rate` bounds it. Neither figure was tuned on real calls.
- **Finding the ingress.** For TCP the portal lets a dial of its own addresses time out. For UDP that would give them away, since no other silent address ever ends a stream. They get a socket that leads nowhere.

## Mixed versions

`host:port/udp` has no valid port, so a portal from before this change refuses it as not allowed, with no DNS query. One that sends everything to a Tor bridge would connect it there, where it is noise. No revision is needed.
