# 1170: Following the guides, and timing each interface

**Method.** A signed release of 0a234918 was installed by `apt`, in namespaces: one for each of 18 servers, 12 relays, a standalone server and three users, with its own `/etc/hopscotch` and `/var/lib/hopscotch`.
A script stood in for systemd, and ran each unit's command as its user. Fronts led straight to the gateways' nginx, and no STUN server ran. The standalone network had the real puzzle.

These worked as written: checking the signature (a changed archive, sum or signature fails), a clone's `demo`, `standalone` and its restore, founding, adding a portal, `approve`, `amend`, changing fronts, `drain`, reloading, rebuilding four roles from their keys,
restoring the council, each kind of proxy, `--tun`, `invite`, and the page in four languages. Prometheus had data for all 40 of the dashboard's queries. Not tried: systemd itself, Grafana, a CDN, a delegated zone, and growing a standalone network.

Of 84 rewritten copies of an inventory, a link, a client's flags and two lists (other encodings, line ends, quotes and so on), none was misread. Six were refused, each with its cause. For the deny list, only that it parses was checked.

## What tripped

| what | change |
|---|---|
| Beside `--tun`, `doctor`'s sockets went into the tunnel. With the portal stopped it took 30 s to call an open gateway blocked. After a killed `--tun` it did the same | It goes past the tunnel, and named the portal in 3 s. It asks for `sudo`, or says that the machine is kept offline |
| With 200 transfers at a time, `--tun` refused connections: those that were ending filled its 320 places | The SYN is left to be sent again, a second later. More places would cost a phone memory |
| Some 240 links in a release's guides led to the source or the journal | `deploy/release` turns each into a path. Shipping the journal would only have added more |
| A portal that was rebuilt by the guide lost its deny lists, and would have lost `tor-bridge` | The guide has `/etc/hopscotch` backed up |

**Left:** with 200 at a time, up to 104 of 2,000 connections are reset through SOCKS or CONNECT (117 at 2c2c532b), and up to 51 through `--tun`. None was with 100, or through plain HTTP or Go.
A closed connection looks half-closed, so it keeps one of the portal's 256 places until its site closes, or for a second. Not counting it would let a client run 512 downloads by half-closing them.

## Times

Seconds, the least and most of three runs at fb5bb107, alternating with 2c2c532b ("old"). The [method](../docs/performance.md#each-interface) is with the medians. `BUILT_PROGRAMS` gives the test the old programs.

| | SOCKS5 | SOCKS4 | CONNECT | HTTP | TUN | Go | old SOCKS5 | old CONNECT | old HTTP |
|---|---|---|---|---|---|---|---|---|---|
| 1,000 connections | 2.3-2.6 | 1.9-2.2 | 2.4-3.0 | 1.4-2.4 | 2.0-2.8 | 1.1-1.3 | 1.9-2.4 | 1.9-2.4 | 1.7-2.1 |
| 1,000 requests | 0.8-1.0 | 0.8-1.0 | 0.9-1.0 | 1.0-1.7 | 0.8-1.2 | 0.7-0.9 | 0.8 | 0.8-1.0 | 1.2-1.4 |
| 100 at a time | 2.4-2.6 | 2.2-2.5 | 2.4-3.0 | 2.5-3.2 | 3.8-4.2 | 1.3-1.8 | 3.1-3.4 | 3.2-3.4 | 2.8-3.2 |
| 200 at a time | 2.3-2.7 | 2.1-2.6 | 2.6-3.0 | 3.1-3.8 | 3.2-4.1 | 1.3-1.7 | 2.8-3.0 | 3.4-3.6 | 3.0-3.1 |
| 500 MB down | 2.3-2.8 | 2.6-3.1 | 2.4-2.9 | 2.6-3.1 | 3.5-3.9 | 2.2-2.7 | 4.1-4.6 | 4.3-4.9 | 4.2-4.5 |
| 500 MB up | 2.7-3.3 | 2.6-3.0 | 2.6-3.0 | 2.6-3.1 | 3.2-3.8 | 2.3-2.7 | 4.5-4.9 | 4.5-5.2 | 4.5-5.2 |
| small datagrams | 0.6-0.9 | | | | 0.6-0.8 | 0.5-0.6 | 0.6-0.9 | | |
| large ones | 0.8-1.0 | | | | 0.8 | 0.5-0.7 | 0.7-0.9 | | |

**Two wrong guesses.** The TUN's 1,000 connections once took 4.7 to 5.8 s, and we suspected the SYNs that now wait. Alone they took 2.1 s. The TUN came last, after 14,000 connections to one address, and from there a bare `connect` takes Linux 5 ms.
Some resets also looked like clean ends. The test had ignored its write's error, which is where the system had reported them.

## A hundred portals

On the fake clock, 98 of 100 portals were stopped for two minutes, which left 78 of 150 relays at one. That lasted the ten minutes for which a surplus is borne. Within a minute more, 85 portals had relays and the fullest had 3.
**In a second run one portal still had 6 after 25 minutes,** against a share of 2. That is bug 450. The likely cause, which was not confirmed: a surplus relay tries only its own three portals, so that a stolen one cannot learn every relay, and late in the spreading all three can be full.
No connection broke in either spreading. In the first, nobody paid and no relay was replaced; the second ended before that check. A run needs 4 GiB and 10 to 15 minutes of a core, so CI leaves it out. These portals came back, and were not added by an amendment.
[The run on real processes](1081-portals-share-and-drain.md) that did not settle has not been repeated.

By arithmetic, a portal that joins eight or more evenly loaded ones leaves none of them over its share, and so is sent no relays.
