# A gateway signs its fronts, and a client has several ways to each

## The problem

A gateway had one front, found by the censor's own DNS. With that poisoned a newcomer was not online after 80 s, and with only IPv6 never.
Replacing a front took 11 commands and three members, and clients learnt of it after one to two hours. A private link was useless without a front.

## Where the fronts are

| option | outcome |
|---|---|
| One roster entry for each front | Still an amendment. Guards and witnesses would count one gateway many times |
| The roster lists a key, and the gateway signs a list | **Chosen.** The list names the hash of its entry, so the council can void a stolen key's list |
| Signed lists in links | About 100 bytes more for each gateway, and useless before the roster is known. The first answer brings both instead |

A list keeps the hashes of 16 dropped fronts. Without them every old link would be called forged.
An entry with an address or a key has a second encoding, because old networks are named by the hash of the first.

## How a connected client learns

| option | outcome |
|---|---|
| Ask a gateway each minute | Reasoned: 6,700 TLS handshakes a second for 400,000 clients |
| The portal pushes, on a stream that stays open | Reasoned: a goroutine and a place for each session, and an exception in dormancy and in handovers |
| The client says what it has, and gets the difference | A gateway could sign a list for each client, and a portal then know the client by it |
| Read 36 bytes from the portal every 25 to 45 s, and more if they differ | **Chosen.** That is 11,400 short streams a second over all portals. Making the answer took 10 µs, with eight gateways on two busy cores |

The same bulletins bring rosters. They also give a private link's holder the network with no gateway at all.
A portal can withhold them. So each request for headers that goes through the tunnel asks a gateway for the fronts too.

## The order of the ways

The name comes before the saved address. That is what a browser does, a CDN can then choose a near server, and a stale address costs an open line nothing.
The ways of one gateway race inside its dial, so the hedging between gateways is unchanged. No further way is begun once nobody waits, or a
blocked gateway would send the client to a public resolver while another gateway works. Resolvers are never asked for reserved names such as `.example`.

NAT64's prefix is looked up only after a dial has failed for want of an IPv4 route. It is not cached, so nothing goes stale when a phone changes networks.

## Results

Real processes behind nftables, with cheap puzzles and no delay, on two cores. One run each.

| border | newcomer's first page | after the relay is blocked |
|---|---|---|
| open | 0.5 s | 4.0 s |
| poisoned DNS | 0.1 s | 3.6 s |
| poisoned DNS, and a stale address that is dropped | 4.1 s | 1.9 s |
| two of three fronts blocked | 2.1 s | 1.8 s |
| NAT64, `tcp` | 0.2 s | 4.0 s |
| NAT64, `udp` | 0.1 s | 11.7 s |

At first a private link tried its relay once, and then the gateways. That took 22.5 s: a relay that has just started ignores the first dial, and the blocked gateway then took 15 s. The dials now go on meanwhile.
The link of a relay on `tls` then failed, because its cover name was taken for a domain in deriving its keys. The test now covers each carrier.

A connected client learnt a new front and a new roster after 3.5 to 45.5 s, in five runs. On the fake clock, six people learn each of three changes within the minute, with the council down.
