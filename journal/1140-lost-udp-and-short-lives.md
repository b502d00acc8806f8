# 1140. Lost UDP, and short lives

[1003](1003-nat-and-the-whole-device-on-real-processes.md) and [1004](1004-checking-the-new-designs.md) left a needless successor and two breaches of `recovery` behind NAT, and a new scenario found a third.
Each change below was measured on the case that it is for. Live figures are from one run each, on three cores.

## A line that loses UDP

A client that hears no STUN server could make no call, so it had no receipt and no evidence. Its own line and the servers' outage look alike to it, and only the first is worth a voucher.
What it lacked was a witness. It now calls all the same, and the portal passes on the receipt only if two of those servers answer its egress. The rule that decides to pay is unchanged.

In `nat-lost-udp`, 18 of 18 people had no relay after 75 s. Now each has one within 11.3 s, for one voucher. With STUN down or slow for 70 s, nobody pays, as before.

| other options | why not |
|---|---|
| A shorter bound on doubt when STUN is silent | A minute's outage of STUN would move nine people in ten |
| The relay as witness | A STUN server could list all relays |
| A gateway as witness | It needs a new message, and a new kind of evidence. A receipt is evidence already |
| The portal asks STUN all the time | Other people's servers would get a request every second or two from each portal |
| A blind dial counts at its receipt | When a whole line comes back, several get their receipts at once, and none could succeed. So STUN must be silent once more, and is asked a third time |
| The portal uses the client's own code to ask | Built first. That socket cannot go through `--proxy`, which Varnia's portals have, so the live run still failed. Going round the proxy would show an address that the operator hides |

The price is that a censor who blocks the STUN servers now costs a voucher in 11 s, and not in 5 minutes. It could always do so by blocking the relays' datagrams.

## A portal that gets no beacons

It gave the relay up after 20 s, and sent it to a sibling only after 90. But a relay sends a beacon after each call, and five in its first 10 s at a portal. So the wait is now 10 s, once it has attached or has answered four of the portal's calls.
On the fake clock the person waited 28 s and was shown a successor. Now it is 14 to 16 s, with none. A relay that has itself lost UDP now tries the sibling first, and that alone took its replacement from 28 s to 40.

A relay that is cut from its portal for 20 s, while the only sibling gets no beacons, is still replaced. No portal can reach it then, which is limit 47.

## A reserve that cannot help

The wait of 65 s came again in a new run of `nat-short-lives`, in a home whose relay had an open port. `awaitsReserve` asked only whether the reserve had any relay, and a portal was silent.
It now counts the relays that the home can use. That alone made the run clean, and the worst wait 42 s in place of 66. A reserve whose relays are all too small for a home would still be waited for.

## Deaths in a row

Varnia's part-time relays never said that they were, so no live run had given a shift. They do now. `nat-day` has three relays in five vanish within two minutes, which is 1,100 times the real rate, and 22 were seated on probation.

One person waited 62 s. Their relay was replaced after 34 s, and 32 s more passed before one registered, as if the successor had been dead too. The portal waited 30 s for such a relay to fail over, since an idle one may take 25 to notice a dead uplink.
A relay behind NAT now pings three times as often, and its portal waits 20 s. So the margin for a failover has grown, from 5 s to 12. It costs a portal of 2,500 such relays about 300 more pings a second.

| `nat-day` | before | after |
|---|---|---|
| violations of `recovery` | 1 | 0 |
| online people with a relay again in 30 s | 62% | 97% |
| their p99 | 37 s | 41 s |

On the fake clock two deaths in a row take 54 s, and **three take 78 s: bug 421.** By arithmetic, with 40,000 relays and independent deaths, two come about ten times a day, and three about once a year. `nat-day` can meet it by chance.
A wait of 12 s would fit three, but would replace each relay whose router restarts. A quick verdict when the uplink is closed would not help, since a laptop that is shut closes nothing.

## As a new volunteer

The guide was followed with a signed release's Debian package, unpacked, as a user without privileges behind an nftables NAT. The network was a `standalone` with its default puzzles.
The relay said `reserve` after 29 and 40 s, and served a newcomer behind another NAT. One behind random ports said why it could not after 63 s. Ctrl-C took under a second. systemd was not run.

One thing tripped. Started again behind a router that moves ports, a sound relay said `unreachable`, and served only after 17 s. The portal's first probe had overtaken the first beacon, and spent 12 s on the wrong port. It now waits up to a second for that beacon, and the relay served after 0.04 s.

The router also changed its port six times in 75 s. The longest stall was 3 s, so the 30 s of entry 1003 did not recur, and its cause is still unknown. The client twice took the cuts for a frozen line, and said so for up to 18 s.

## A wave

[1050](1050-holes-and-receipts.md) had a median of 22 s behind NAT, against 9. That did not recur. With half of 60 relays blocked at once, on three cores, about 105 online people waited:

| | p50 | p99 | p50 of connecting; checking; moving | portals' processor time | moves |
|---|---|---|---|---|---|
| nine relays in ten behind NAT | 10.0 s | 19 s | 2.2; 5.6; 0.9 s | 16 s | 142 |
| open ports | 17.1 s | 26 s | 1.7; 13.3; 1.8 s | 15 s | 272 |

This does not show that NAT is quicker: the second run had nearly twice the moves, probably into homes that were blocked too. The old gap may have had that cause, or a lack of processors.
