# A censor tries the carriers

**Problem.** The carriers, pings on demand, and the one request were each tested by their authors. What is the cheapest way round each?

**The network.** Real processes in three network namespaces: servers with 12 `tcp` and 12 `udp` relays, a border, and 14 clients 100 ms away.
One member and one portal, on a loaded machine. Each figure is from one run, unless there are several. "A client's tool" is a small program on our
own packages, since no other can seal under a relay's secret.

| attempt | tool | cost | result |
|---|---|---|---|
| tell a `tcp` relay from a port that only reads | nmap, socat, tcpdump | a probe; 200 MB | **failed**: the same state, window and options, and both read everything |
| the same, by how many it holds | a script | 8,000 connections, about 1 s | **worked**: the first close came after 8,200 at a relay and 7,620 at an ingress. At another relay none had come by 9,000, which may still have been in its queue |
| tell a `udp` relay from a closed port | nmap | 2 datagrams | **worked**, on a host with no firewall, as [154](154-what-a-scanner-meets.md) says |
| replay a `udp` flight that was answered, also after a restart | tcpdump, scapy | 8 datagrams | failed |
| drop a `udp` flight, and send it from elsewhere 55 s later | nft, scapy | the same | **answered**, once. One that had been used was not answered after a restart |
| make a client pay | scapy, nft | 1 RST, 4 dropped SYNs | **5 of 5 paid**. One had just started, so needed no RST, and was on another relay after 0.45 s |
| retire a sound relay | the same, for 5 of its 14 users | 4 RSTs, 20 dropped SYNs | **retired**. Its volunteer was told that it is blocked |
| make a client pay, by injection alone | scapy | 6 RSTs on new connections; 4 on working ones | failed. The second made it report a frozen line for 3 s |
| confirm a flow by its redial | scapy, tcpdump | 1 RST | **worked**: within 2 ms it sent a SYN to the front and one to the relay. At a start the two are 0.6 ms apart |
| end a `udp` flow | scapy | 1 ICMP error, with both ports | **worked**. Fixed |
| flood a `udp` port, without the secret | hping3 | 200,000 datagrams a second | failed: 10 of 10 dials got through, and so did a client when the relay had one core |
| the same, with openings under the secret | a client's tool | 1,000; 20,000 a second (100 bytes each) | 10, then **2** of 10 dials got through |
| the same, for a free successor, with the relay on one core | the same | 100,000 a second | failed: the trunk lived, in 227 MiB, and the client that complained paid |
| push the replay filter's floor into the leeway | the same | 50,000 a second, one in 2,000 stamped 1.9 s ahead | **0 of 10** got through, for 3.6 s of the relay's processor in 9. It recovered within 2 s |
| exhaust a `udp` relay's memory | the same, with QUIC edited to leave a hole and send small frames | 1 puzzle, 51 MB | **32 to 756 MiB** with 100 flows, of 3,840 allowed. Fixed |
| exhaust a portal's memory | a script, through a client | 230 downloads never read | failed: 98 to 99 MiB |
| make a portal ping its relays | killing one's own relay every 2 s | 1 relay | 129 packets to the other 23 in 20 s, against 68 |

**Memory.** QUIC's window counts bytes, but quic-go keeps a whole packet's buffer for each frame of 128 bytes or more. A relay that runs out of memory is gone, so its
home would get a free successor. A listener now counts its unread frames, and above 32,768 drops the flow with most. The same attack peaks at 135 MiB, and at 168 with 600 flows,
while a client beside it fetched 300 KB in 0.4 and 0.5 s.

The count comes from QUIC's event log, which costs processor: 400 MB through a relay took 21.7, 19.3 and 18.7 s before, and 25.3, 21.6 and 21.6 s after. Smaller windows were not tried:
at 32 KiB, 3,840 flows could still hold over 1 GiB by arithmetic, and uploads would suffer.

**ICMP.** A flow that has been answered now ignores it. The price is that a relay's crash is noticed by silence. Two clients of one relay, one of each kind, had their next page 1.40, 1.38 and 3.25 s
after a crash if they heeded it, and 1.40, 1.38 and 3.85 s if not. They shared the portal's verdict, so a lone client may lose more. A dial still heeds it,
because a refusal is what keeps a restarting relay from being taken for blocked.

**Left as it is.**
- Any rule that moves a blocked client quickly moves one whose packets are dropped briefly. Asking for more evidence would cost the censor a few more packets, and everyone else their time.
- Dialling the relay before the front would hide the pair only until the censor dropped a SYN too, and would slow every move.
- A flight cannot expire while a dialer with a wrong clock may stamp it with any time since the relay started.
- Both floods need the secret, and so the address, which is cheaper to block.

**Not tried.** `web`; congestion control or the range of ports as fingerprints; a replay within the leeway, or after 65,536 others; a hostile `udp` relay against the memory of a portal or a client, whose
flows are not counted; draining a carrier by `avoid`, beyond [185](185-asking-for-a-carrier.md). All five clients that were forced off a `tcp` relay came to the same `udp` one, so the border can choose their carrier.

**Met on the way.** A `udp` relay that listened on all of a host's addresses was unreachable at a second one, and `--listen` with that address cured it. Most likely the kernel answered from the first.
