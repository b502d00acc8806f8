# 1050. Holes and receipts

**Problem.** Under 2% of Snowflake's volunteers are known to take inbound connections, and our limit on enumeration needs 40,000 relays. A volunteer behind NAT without UPnP could do nothing.
Punching needs signalling, and Moving rests on telling a blocked relay from every other failure. [docs/nat.md](../docs/nat.md) has the design and its table.

## Choices

Only the chosen options were built. The others were rejected by reasoning, unless a figure is given.

| question | chosen | rejected |
|---|---|---|
| The vehicle | The `udp` carrier, unchanged, over another socket | ICE: its checks are plain STUN between client and relay, which marks both |
| The call's way | Portals keep a request open at each gateway | The council: relays would be lost with it. Nodes: every portal would poll 10,000. A lifeline: optional, needs a pass and a session, and holds 4,096 people |
| Naming the relay in a call | Eight bits and a MAC, so about ten tries at a portal of 2,500 | Its key: the gateway could list each home. Sealing to the operator: a key exchange at every sibling for every call |
| Who tells a client its mapping | Two STUN servers of the roster that agree | A gateway: behind a front it has no UDP, and by lying it would have the relay send to it (P6). Nodes or portals: they must not see clients. A list in the program: cannot be changed when blocked |
| Who tells a relay | Its portal, which knows the address already, from beacons that it never answers | STUN: one server would list all relays |
| The outside port | In each receipt | In the contact: a router's restart would make a new relay, and so a successor |
| Evidence | A dial counts from its receipt | A longer timeout: any is too short for some outage |
| The portal's handshake | A new hole each time | A standing hole: it works while new ones fail, and clients would pay |
| Who sends first | The client | The relay: a client's router with no firewall would then fail, which STUN cannot foresee. This way the relay's does, which its probe shows |
| The STUN library | Tailscale's parser, which links nothing else | pion's was built first: it linked 31 packages into the client, with DTLS and one that reaches into Go's internals on Android |

PCP and NAT-PMP are one datagram each, and share 90 lines.

## What the tests found

- **A sibling first said "unsure" of every such relay.** In `behind-nat` a portal restarted 11 s after a die-off. Its living relays failed over, so it had no control and no witness: 10% of online people had no relay within 120 s, and p99 of other asks was 106 s.
  A sibling's miss now counts after 30 s of silence. That alone made those 0% and 40 s.
- **Before seating heeded `NoPunch`,** newcomers with random ports wasted 36 vouchers in that scenario. Since then, none.
- **Independent checks found four more,** now fixed. A gateway could deliver a call and keep its receipt, which used the call up. It could replay a portal's `Collect` at other gateways.
  Of two STUN servers, one could cost a voucher by naming a wrong port. And a line whose ports turned random just after a survey paid three vouchers.
- On the fake clock a blocked person has a new relay in 9.7 s, a stopped relay is replaced in 1.6 s, and one without power in 39 s. A router that changes its port costs a wait of 5 s.
- **A wave costs more.** With all roles on three shared cores, about 125 people cut off at once waited 22 s at the median, against 9 s with open ports. With about 300, the open network served 87% within a minute and this one none, in a void run. Nobody paid by mistake. It has not been run at full size.

## Left

- A relay that pinged its portal every few seconds could be found dead in about 12 s. It would cost a portal about 1,000 pings a second.
- A client whose STUN servers are all silent could guess its mapping from the last one. Today it waits on the lifeline, and pays after 5 minutes.
- Random ports on one side can be met by opening hundreds of holes. That would make the relay an amplifier.
- A first datagram with a short time to live would let routers with no firewall serve.
