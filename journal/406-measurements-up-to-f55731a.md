# Measurements up to f55731a

This is docs/performance.md as it stood at 3bf9b2c, with every run, comparison and missed target. That page now has only the latest figure of each kind.

Every figure is given with its command and with the range of its runs, so the worst is always shown.

## The flash crowd

A wait runs from when the ask was due to the first byte through a relay and a portal. A failure counts as infinite, and
people who were stranded are included. Each row is `go run ./cmd/varnia run scenarios/NAME.toml`;
[live-runs.md](../docs/testing.md) says what is imitated. Clients hold spare vouchers, as the shipped
client does after some hours of use: one without waits for a puzzle, like a newcomer.

Runs are of 50bc519, each alone on an 8-core machine, unless another commit is named. Every ask connected, and no promise was violated. Bold misses the target.

| scenario | runs | p50 | p99 | target | p99 at 9e95291 | stranded | relays known |
|---|---|---|---|---|---|---|---|
| `flash-crowd`, first crowd | 3 | **1.06 to 1.07 s** | 1.26, 1.27 and **1.34 s** | 0.9 and 1.3 s | 2.19 s | 37% | 14.3 to 14.4% |
| `flash-crowd`, second crowd | 3 | 0.42 to 0.43 s | 0.56 to 0.57 s | | | 0% | the same |
| `rough-crowd`, first crowd | 1, and 2 just before | 2.5 s | **9.2, 9.4 and 9.6 s** | 8 s | 15.9 s | 44 to 46% | 14.1 to 14.2% |
| `rough-crowd`, second crowd, with floods | the same | 2.9 to 3.1 s | **9.8, 10.0 and 10.2 s** | 8 s | 18.8 s | 70 to 73% | the same |
| `slow-line` | 3 | 10.6 s | 19.0, 19.5 and 19.7 s | 20 s | 38 s | 10% | no censor |
| `rough-gateways-mute`, both crowds | 1, shortly before 5aa67eb | 3.1 and 3.2 s | 10.4 and 10.1 s | 12 s | | 47 and 71% | 13.9% |
| `rough-gateways-slow` | 1, shortly before 1fe07bb | 3.0 and 4.0 s | 10.7 and **13.6 s** | 12 s | | 46 and 73% | 14.2% |
| `rough-gateways-hostile` | the same | 3.3 and 4.3 s | 10.8 and **12.7 s** | 12 s | | 45 and 72% | 14.1% |
| `lost-carrier` | 2 | 0.40 s | 3.6 s in each | 5 s | | 19% | 0% |

In all the runs of the first five rows, one voucher was spent by mistake.
Before a client would try every gateway, and before the gate, the second crowd took 22 s with slow gateways and 29 s with hostile ones.
The floods nearly fill 8 cores. On a slower machine one more run of `rough-crowd` was void, its generator 12 s behind: the second crowd's p99 was then 96 s, 282 vouchers were spent by mistake and
14 sound relays retired. A smaller `brief/online` also collapsed on an overloaded machine. So **starved servers still make people pay to move**. `junk-spike` has had no valid run.
`junk-machines`, which has the floods of `junk-spike` and a tenth of its clients, ran once on six virtual machines of four cores. All 455,000 messages were sent on time,
and its crowd of 1,000 connected with a p99 of 7.2 s.

`brief/rush` asks 333 times a second. It ran three times at each commit, in turn, on a 32-core machine that ran nothing else:

| commit | p50 | p99 | servers' processor time for each ask | stranded | relays known |
|---|---|---|---|---|---|
| 9e95291 | 1.23 to 1.24 s | 2.27 to 2.32 s | 46 to 48 ms | 41% | 14.1 to 14.2% |
| 1fe07bb | 1.07 s | 1.45 to 1.55 s | **38 to 39 ms**, where the target is a third | 40% | 14.2 to 14.3% |

The council's half of that time has not fallen. At v0.1.0 the p99 was 2.24 to 2.30 s, in other runs. The slowest 1% are those whose relay is blocked, and journals
[195](195-one-request.md) and [196](196-on-a-rough-line-count-packets.md) say what they now wait for. The censor's 14% is its first strike on a network that has just lost a fifth of its relays.

With the real puzzle, at an assumed phone's speed of 15 ms a hash, 184 newcomers waited 31.5 s at the median and 51.2 s at p99 (`flash-newcomers --real-puzzle`, once, at 7e15231).

**The rebuilt council** (df5ca38) ran `flash-crowd --warmup 55s` three times beside 96af294, each on 16 cores of one machine. All runs were valid, and nobody paid by mistake.
With two members of seven killed in the crowd (`flash-two-down`, once, at a518f18) the p99 was 1.37 s.

| processor time that the machine's host withheld | p99 at 96af294 (37% stranded, 14.3 to 14.4% known) | p99 at df5ca38 (39% stranded, 14.3 to 14.4% known) |
|---|---|---|
| none | 1.27 s | 1.29 s |
| 1,200 core-seconds | 1.45 s | 1.58 s |
| 2,600 core-seconds | 1.51 s | 1.65 s |

## People who are online, and the kernel's own TCP

`wave.toml` ran three times at each commit, in turn, on one 32-core machine that ran nothing else. One run of 96af294 collapsed and was void.
In an earlier series one run of 715b683 collapsed too, while the host withheld processors.

| commit | those online: p50; p99 | their downloads that go on | the crowd beside them: p99; stranded | relays known | servers' time for each ask |
|---|---|---|---|---|---|
| 96af294 | 4.3 s; 5.65 and 5.84 s | 59 and 63% | 1.7 and 1.8 s; 52 and 58% | 13.8 and 14.3% | 117 and 121 ms |
| f55731a | 3.7 to 3.9 s; **4.23, 4.35 and 4.45 s** | all | **2.1 to 2.4 s**; 38 to 40% | 13.9 to 14.1% | **158 to 163 ms** |

The next ran [on nine machines](../docs/testing.md#on-many-machines) of 8 cores, with `--large 4`. "Kernel" is `--outside client_rtt,loss` under `bench/delay`, at 150 ms.
The runs overlapped, two or three at a time, with their waves apart. All were valid, with no promise violated and no voucher spent by mistake. Every interrupted download went on.

| scenario | commit | who | p50 | p99 | target | stranded | relays known |
|---|---|---|---|---|---|---|---|
| `wave`, twice | bab8caf | 2,200 online | 3.0 and 3.2 s | 3.4 and 3.6 s | 4 s | all | 14.0% |
| `wave`, kernel, 1% lost each way | bab8caf | the same | 3.1 s | 3.9 s | 4 s | all | 13.9% |
| `flash-online` | bf11326 | 5,000 online | 3.6 s | **4.4 s** | 4 s | all | 14.4% |
| `flash-crowd`, kernel | bf11326 | first crowd | 1.11 s | **1.45 s** | 1.4 s | 38% | 14.6% |
| the same run, then with 1% lost | | second crowd | 0.55 s | 1.2 s | | 0% | |

A wave needs processors: on 16 cores `wave` took 7.5 s (715b683), and on eight a smaller one [never ended](321-where-a-waves-processors-go.md).
`slow-council` misses its 20 s: its first crowd waits for the council to recover, 91 and 98 s at p99, though nobody pays by mistake. `blips` cost 1, 0 and 0 vouchers.

## Scale

One run each of `varnia-30`, `varnia-200` and `varnia`, on virtual machines a real 40 ms apart, so again at 190 ms for clients.
Each has a fifth of its relays dying, a blocking wave, restarts of nodes, a gateway and a council member, a partition, and an
epoch boundary. Epoch and lease are 8 and 3 minutes. Processors differed between machines by up to a factor of two.

| | 3% of Varnia | a fifth | the whole |
|---|---|---|---|
| identities; relays; node processes | 60,000; 1,200; 300 | 400,000; 8,000; 2,000 | 2,000,000; 40,000; 10,000 |
| machines for council, gateways and portals | 4, of four cores | 10, of four cores | 32, of four cores |
| machines for the rest | 26, of one core | 185, of one core | 82, of four cores |
| commit | ffc0927 | 1762b84 | 86e8f80 |
| asks in the ten-minute crowd | 6,000 | 40,000 | 200,000 |
| p50; **p99** | 1.58 s; **2.90 s** | 1.56 s; **2.73 s** | 1.55 s; **3.29 s** |
| connected | 100% | 100% | **99.72%** |
| stranded; relays known at the peak | 38%; 14.0% | 37%; 14.1% | 38%; 14.3% |
| violations | none, but void: a port clash stopped 26 relays | none | **see below** |
| busiest council member, mean cores and peak MiB | 0.34; 103 | 0.39; 262 | 1.01; **1,117** |
| gateway (of 3, 7, 8) | 0.06; 42 | 0.12; 86 | 0.34; 279 |
| portal (of 3, 10, 16) | 0.25; 433, with a leak since fixed | 0.31; 241 | 0.85; 803 |
| node | 0.007; 31 | 0.004; 30 | 0.004; 29 |

**The whole country ran on 114 machines, not 1,000.** A thousand were never asked for: a request for 200 was refused once, and
later took eight minutes in two steps, so no larger one was tried. The council misses its 1 GiB by 9% in the crowd
(770 MiB at rest). That run was also not clean, because the links of three machines failed for real, outside the fault log:

- **P5, 236 times.** All were relays on one machine that was partly cut off. With that added to the log, there are none.
- **Recovery, twice.** One relay, whose portal was on another of the three, went unregistered for over 30 s.
- **P6, twice.** The six bytes of a relay's address and port turned up in a hostile node's traffic. Searching some 3.6 GB of
  ciphertext for 40,000 such strings should find 0.5 by chance, and no other run found any. The bytes around them were not kept,
  so chance is likely but **not established**. They are kept now, and such matches are [judged against chance](../docs/promises.md).
- 0.28% of the crowd never connected. The same links are suspected, but that was not traced.

**What breaks first at ten times Varnia** is the council, by extrapolation. Waits and nodes' load do not grow with size, and
gateways and portals can be added, but every member does all of the council's work. It would need about ten cores and 10 GiB, for
more identities than the 16 million that it will remember. Its own benchmark has a p99 of 0.21 s at 333 re-hops a second, and
4.5 s at 1,700 on a busy machine; the crowd would bring 1,300 redemptions and 3,300 checks.

## The carriers

`cd bench && go run ./border all` takes about 40 minutes, as root. It runs networks of the shipped binary over lines with the kernel's TCP, which here uses BBR.
[Journal 193](193-the-carriers-on-real-processes.md) says how. Those in bold miss their target.
Times and rates are from three runs of c15b0cf on a quiet 32-core machine. Caddy's are from one earlier run on a loaded one.

**The first byte through a known relay,** at 150 ms with the portal 40 ms behind. Milliseconds: median and p90 of 33, each the worst of the runs. The targets are 550 for `tcp` and 400 for `udp`; the first version took 700.

| | 50 Mbit/s | and 1% lost each way | 150 kbit/s | bytes up and down, at 50 Mbit/s |
|---|---|---|---|---|
| `tcp` | 546, 549 | 546, 550 | 914, 1,029 | 3,000 and 3,700 |
| `udp` | 397, 400 | 397, 705 | 888, 1,309 | 6,100 and 6,000 |
| `web`, nginx | 716, 724 | 718, 1,157 | 1,312, 1,460 | 5,900 and 5,300 |
| `web`, Caddy | 724, 735 | 726, 864 | 1,339, 1,390 | 6,800 and 5,400 |
| Debian's shadowsocks-libev, the target 40 ms behind it | 387, 388 | 387, 392 | 444, 447 | 207 and 578 |
| the same, the target beside it | 305, 306 | 304, 305 | 362, 363 | the same |

One wait of 99 for `udp` on the thin line took 11 s, and was not traced.

**One download** of 20 s on the same path, with a queue of 150 ms. Each run's median of three, as a share of plain TCP across the same border, which made 44 to 45 Mbit/s, and 42 to 43 with loss. The target is 0.8.

| | no loss | 1% each way |
|---|---|---|
| `tcp` | 0.84, 0.83, 0.83 | 0.80, **0.78**, 0.83 |
| `udp` | **0.78**, 0.82, 0.86 | **0.67, 0.68, 0.64** |
| `web`, nginx | 0.84, 0.83, 0.84 | **0.79, 0.78**, 0.81 |
| `web`, Caddy | 0.85 | 0.81 |

One more run at 50bc519, after a change to `udp`, had median first bytes of 545 and 397 ms, and `tcp`'s p90 with loss was 1,005. Downloads made 0.83 and **0.78** over `tcp`, and **0.79** and **0.67** over `udp`.

**nmap,** with every version probe and its scripts for TLS, at relays that serve, relays in reserve, an ingress and an enroller. It says of each what it says of a host with no Hopscotch: a TCP port that only reads, a UDP port that a
firewall drops, or the same nginx or Caddy alone. The scanner that recognised every relay of the first version recognises none of the ten.

**Rules on sizes and bytes,** learned from 100 flows and tried on 100 others. A rule has one or two tests, and must match none of some 720 flows of Chromium and curl, direct and through shadowsocks. Each figure is for the best of twenty rules,
in one run of 50bc519, like nmap's. On 723 further such flows, none of those matched more than five. The target is 5.

| found, of 100 | exact sizes and bytes | sizes within 16 bytes | sizes in any range |
|---|---|---|---|
| client to relay, `tcp` | 3 | **7** | **99** |
| `udp` | 1 | 5 | **98** |
| `web`, nginx | **9** | **6** | **100** |
| `web`, Caddy | **100** | **100** | **99** |
| the same, until the client closes | **25** | **17** | **99** |
| relay to portal | 2 | 5 | **100** |
| client to gateway, through nginx | **100** | **100** | **100** |

Caddy is found by where its own closing alert falls, and posts by where HTTP/2's own frames do. [Journal 190](190-two-sizes-for-each-relay.md) has other runs, and why ranges find every design that we tried.

## The tunnel, memory and lookups

Run these in `bench/`, a module of its own. `HOPSCOTCH=FILE` makes `tunnel` and `memory` measure another binary, such as
v0.1.0's. The figures are from three runs at commit 11a5f4f, on a 32-core machine that was busy with other work (load
average 37 to 56). Links are shaped in user space, without loss or slow start.

| what | target | measured | v0.1.0 | `go run .` |
|---|---|---|---|---|
| a 5 Mbit/s, 150 ms link | 90% | 96% | 95 to 96% | `tunnel` |
| the same, with the portal 40 ms behind the relay | 90% | 92 to 94% | | `layers` |
| loopback, against TLS with smux | 0.33 | 0.35 to 0.39 (2.0 to 2.5 Gbit/s) | 0.32 to 0.46 | `tunnel` |
| first byte through a known relay, in round trips | 5 | 4.2 | 4.2 | `tunnel` |
| the same, with the portal 40 ms behind the relay | 5 | 4.8 | | `layers` |
| portal, for each idle session | 150 KiB | 57 to 66 KiB | 64 KiB | `memory` |
| portal, 2,500 idle relays (9e95291: 0.63 cores, 246 MiB) | a tenth of the cores | 0.059 cores, 315 MiB | | `idle` |
| node, at its peak | 30 MiB | **29.7 to 30.2 MiB** | 33.8 MiB | `memory` |
| relay, 100 idle clients | 40 MiB | 36.6 to 36.9 MiB | | `edge` |
| relay, 100 clients all downloading flat out | 40 MiB | **54 to 58 MiB** | 63 MiB | `memory` |
| a lookup through the front | 8 KB | 4.1 KB | | `size` |
| the same, with the handshakes of a new connection | | **8.6 KB** | | `size` |
| lookups per CPU-second, against kad-dht | 3 times | **1.4 to 2.1 times** | | `lookups` |
| the same, for a record that is new to the client | | **about 1.1 times** | | see below |

Figures in bold miss their target, or would if it were read that way. v0.1.0's memory is from one run.

**Memory** is the resident size. About 21 MiB of each process is pages of the one binary, which processes share and the
system can drop. Without them a node has 9 to 10 MiB, and a relay with 100 downloads 23 to 34 MiB. The relay misses
because each download may have 256 KiB waiting in it; see [journal 031](031-windows.md).

**One stream** reached 23 Mbit/s on a 50 Mbit/s path of 190 ms, and now does [better](#the-carriers). On the 5 Mbit/s link, a request made beside a download
waits 0.8 to 1.0 s (`layers`).

**A lookup's size** counts both directions on the client's socket, TLS included, and is the largest among 50 clients, for
a council of seven and a region with one relay. It is the same for 100, 1,000 and 10,000 nodes. A client that must also
fetch the epoch's header and its row, on a new connection, uses about 16 KB, half of it handshakes.

**Lookups per CPU-second** count the client, the gateway and the nodes, all as shipped, in one process with
`GOMAXPROCS=4`. Each system has 98 nodes and 32 clients, which keep their connections and ask again for the same record.

| | lookups per CPU-second |
|---|---|
| go-libp2p-kad-dht v0.43.1, `GetValue` with `Quorum(1)`, checking no signature | 235 to 301 |
| Hopscotch | 426 to 515 |
| Hopscotch, with a new client and a new TLS connection for each lookup | 172 to 176 |

A client does not verify the same record twice running. Before that was so (commit c1485e9) it made 1.06 to 1.15 times
Kademlia's lookups, and that is still what a new record costs. Over half of what remains is the key exchanges that keep
one lookup from being linked to the next; see [journal 032](032-what-a-lookup-costs.md).

## Overload

Every role now admits work by one rule. `cd bench && go run . overload` offers each, on one core, ten times its peak. The target is 80%, with
a hint for the rest. One run each on a loaded machine, by processor time ([journal 210](210-one-gate.md)):

| gateway, a handshake each | gateway, kept connections | node | council | portal |
|---|---|---|---|---|
| **48%** (71% before) | **69%** (52%) | **78%** (67%) | **78%** (0 and 35%) | **39%** (0%) |

A wave of 100,000 complaints in one second, half of them moves, is answered in **13.4 s** by seven members of 8 cores on one local network, against a target of 10 s
(`go run . wave`, one run; [journal 291](291-a-wave-at-the-council.md)). The table above is from before a member let requests wait for 8 s.

The portal has since been made to refuse a handshake after 200 ms, and was not measured again. The rest of this section is from before the gate.

Run in `bench/`, on a quiet 32-core machine. The sender is open-loop, so these say nothing of retries.
[Journal 062](062-overload.md) has the runs.

| what | target | measured | `go run .` |
|---|---|---|---|
| ten times the overload point, a one-core gateway behind the shipped nginx | 80% of peak | 83 to 100%, the rest hinted (49% on a busy machine) | `nginx` |
| the same, the gateway alone | 80% | **30 to 45%** with a handshake each, **51 to 56%** on kept connections; 0% before it shed | `overload` |
| 100,000 clients on one region, within 60, 20 and 5 s | served or hinted | all were | `hot` |
| other rows' p99 meanwhile, from 2.6 ms on loopback | under 20% more | 2.9, **3.8** and **13.4 ms**: at most 6% of a lookup across the border (calculated) | `hot` |
| other regions of the same row, in the 5 s case | | **60% get a hint** | `hot` |
| a node's memory at rest, hot and flooded | 30 MiB | 27.9, **31.3** and **33.2 MiB** | `flood` |

With real clients, at ten times what a starved council can take, re-hops run at **55 to 70%** of their peak, and all who ask
afterwards connect ([journal 071](071-the-gateway-holds-back-the-crowd.md); most of those runs were void).

**With gateways and portals both saturated, it fails.** `brief/rush.toml` with four gateways and two portals on one core each
connects 10% of its crowd within two minutes, and breaks P1's 30 s about 13,000 times. Nobody gets a wrong answer. See
[journal 043](043-a-swamped-portal-judges-nobody.md), and size portals by [operating.md](../docs/operating.md).
