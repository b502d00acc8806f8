# 1003. NAT, the whole device and the operator's commands, on real processes

These were checked independently, in network namespaces, against the guides. Residents kept long and short transfers going to an echo site, and compared every byte.
Their wallets gave the vouchers spent. The runs under load, but for the flood of DNS, were repeated after the fixes, at 8abc7466. No case ran more than a few times, so a rare fault would be missed.

## Findings

| what was done | what happened | now |
|---|---|---|
| `--tun --direct`, with a public network that has a name server | Queries went to it in the clear. A list of a country's networks would do that | Ports 53 and 853 never go direct |
| A container sent from port 68 to port 67 of any address | It left past the tunnel, as DHCP | Only the machine's own packets are exempt |
| The TUN's rules were deleted, or its link set down and up | The machine was offline, and `status` said "Connected" | Routes, rules and the firewall are put back each second |
| A member's call named the relay's own outside address, or a reserved one | The relay sent there, so to its own router. By reading, in IPv6 it would to any machine in the house | Refused, by the exit's list and the relay's own prefix |
| One of two portals lost its way to the gateway | It kept its relays behind NAT. A client that redialled waited 303 s, and paid | They go to the sibling: 66 and 82 s, and nothing paid |
| One of two portals got no UDP at its ingress | People were offline for over 120 s. Or the relay was retired, stayed there, and its volunteer's router was blamed | It goes to the sibling within 90 s. It may be replaced first, as in three runs of four |
| A client's router changed to random ports, just after a survey | It paid two or three vouchers | One |
| By reading: one of two STUN servers gives a wrong port | The client would pay | It is not believed |
| `deny` was given a NAT64 address | It denied nothing | Refused |
| A gateway and a portal on one port; an ingress at the enroller's address; STUN servers at one address; the wrong operator's key | `check` and `join` said nothing | Refused |

A portal now collects calls even with no relay behind NAT, and counts the gateways with the council and the nodes in judging itself cut off.
The simpler rule, to send such relays away whenever calls fail, is wrong when all gateways are down: a move ends open connections, and nobody could dial again.
The cost is that in such an outage no portal offers room, so none can drain.

## What held

- **Behind NAT, with nothing paid and no successor:** a changed mapping at either end (a stall of 8 s), a router off for 15 s, a relay paused for 20 s or killed and restarted, and four losses of UDP for 9 s.
  So too STUN, the gateway, the council or the portal down for 20 to 50 s, and a portal that was drained, paused, killed or cut from one relay.
- **A free successor** came after a stop (1 s), a new address (9 s), a kill (23 s), and a router that stayed off, lost UDP or turned to random ports (33 s). A block cost one voucher, and 15 to 18 s.
- A call without the secret, or a replay, made the relay send nothing. With 10,000 junk calls open, a client had a page in 0.2 s. No debug log had a relay's or a client's address.
- **Bytes:** about 11,000 transfers of up to 4 MiB arrived whole, on four carriers, by the proxy and the TUN. They met 5% loss, a stop, a kill, resets, a block with the council down, and a killed lifeline.
- The TUN worked with DoH, and with `--over-dns` to a relay behind NAT. It stayed closed after SIGKILL, SIGHUP, SIGQUIT and a failed restart.
- About 40 spellings of denied or private sites were refused, by SOCKS5, SOCKS4a and HTTP. No bad file changed the lists at a SIGHUP. The page took junk, and refused another origin.
- A newcomer got in and moved twice by DNS, during a flood of mangled queries and 1,500 idle connections. An unproved source got back 92% of its bytes.
- `standalone` on port 443 served beside 6,000 idle connections, and through kills of its relay, gateway and launcher. A `standalone`, two relays, a wallet and an invitation of 2c2c532b all went on working.

## What remains

- A router that changed its port four times in a minute stalled its people for 30 s, in two runs of three. Nobody paid. The cause was not found.
- Once, on overloaded cores, the checker saw a transfer end before its sender had reported its length. All of its bytes had come, and the checker allowed only 20 ms for that report. That is the likely cause, and is not proved.
- When a client was killed in an upload, the site saw neither an end nor a reset in the 40 s that it was watched.
- Signed releases, systemd, and relays behind NAT on IPv6 were not run.
