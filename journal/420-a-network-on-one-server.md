# A network on one server

**Result.** `hopscotchd standalone --ip IP` founds a real network and prints both links. With the shipped puzzles on three cores it was ready in 13 s, and a newcomer connected in 15 s. A test grows it to four
members, two gateways, two portals and seven nodes, retires the first server, and finds that its user has the same identity and home. By hand, it also worked behind a one-to-one NAT, and from a copy of its directory.

**Problem.** The guide's smallest network was 15 servers and about 150 commands.

| how to run five roles | |
|---|---|
| in one process | Not tried. One crash would stop all, and moving a role to its own machine would need a second way to configure it |
| a script that writes five systemd units | Not tried. It would work only as root under systemd, and share nothing with the demo |
| **child processes, started by the demo's code** | (chosen) Each role has the directory and the `ROLE.conf` that its unit would use. A dead one restarts after 2 s |

The flags are written once, and the files then belong to the operator. So the command needs no flag for a portal's siblings, a Tor bridge or a relay's caps.

**Decisions, with the censor in mind.**

- **Random ports,** except the gateway's 443. Six fixed ports would let one scan of the internet list every such server.
- **`allow-port`.** Connected users reach the gateway through the portal, and both have one address. `allow IP/32` would have opened every port of the server to users, from inside any firewall.
- **It runs a relay,** so that the link works at once. That relay is blocked together with the gateway, so the guide says to remove it once friends run some.
- **A node's puzzle costs a client's,** a tenth of the usual, or the first start would take minutes. With one node, a stranger's two make a majority of the only shard at either price. That is written down, not prevented.

**What growing cannot mend.** A share of a 1-of-1 key is the key, and resharing keeps it. So an old copy of the first disk can decrypt registrations for ever. New keys would void every home's key; not tried.

**Steps.** A new member must be able to catch up from members that include an honest one. So the council goes from one to two or three, and only then to four.
