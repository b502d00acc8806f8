# Following the operator's guide

All 17 command blocks of `docs/operating.md` were cut out of the page and run unchanged, on 30 hosts, each with its own
network and mount namespaces: 5 council members, 2 gateways behind nginx with a front name, 2 portals with three addresses
each, 7 nodes, 12 relays, a user and a web server. Settings were the shipped ones, real puzzle included.

| step | result |
|---|---|
| start to the first page through the tunnel | 208 s on an overloaded machine, of which 149 s was a node's puzzle |
| replace a council member | the user stayed connected |
| restore a member from its key alone | healthy at the first look, after 8 s |
| restart all 27 services in turn | a page loaded after each |
| restore the council from one member's copy of `data` | **stalled** at first; see below |

**What changed in the guide.**
- Members restored with the *founding* network file waited for one that had since been replaced. With the newest file, one
  copy restored all four. The guide now says to keep and use that.
- Restarting the user's relay gave its home a second one, as it should, but that draws on the reserve. Relays' upgrades
  should be spread out.
- Nothing had said that a node's puzzle takes minutes.

**Not tried.** There was no running systemd and no container engine. A script ran each unit's `ExecStart` as its user, with
its one capability. `systemd-analyze security` rates the unit 1.7, and every system call in a traced run of the demo is
allowed by its filter. The Dockerfile has never been built. The alerts pass `promtool check rules`, but have not been seen
to fire. The guide's sizes for 2,000,000 users are estimates.
