# Ways round the new defences

Someone who wrote none of the code read it at 561e0b1 for the cheapest way round each defence, and tried the best leads on
`hopscotch demo --epoch 1m` in a network namespace: 4 members, 2 gateways, 2 portals and 20 relays. The tools were curl, socat,
nftables, tcpdump and a small sender that is not in the repository. Each figure is from one run, at load averages of 17 to 180.
Bandwidth leaves out TCP and IP headers.

The first four share a cause: a bounded set of places, first come first served, in which the sender decides how long it stays.

## Worked, and fixed

| attack | puzzles, addresses, bandwidth | before | after |
|---|---|---|---|
| 1. HTTP/2 posts with no body, 16,000 a second | 0, 1, 2.3 Mbit/s a gateway | 27 of 30 posts refused or timed out; 3 of 4 newcomers had not connected in 28 s | 0 of 30; all 4 in 0.3 s |
| 2. One identity's checks on a relay that keeps them waiting, 3,000 a second | see below, 4.8 Mbit/s a member | 74 of 98 checks from another home told "busy" | 0 of 100 |
| 3. Desk solutions for a mute address, replayed at both desks | 300 every two days, 1, 140 handshakes a second | 45 of 60 honest applications told "busy" | 0 of 60 |
| 4. One ticket attaches 300 times a second, and leaves each probe hanging | 1, 1, 300 handshakes a second | it held all 1,024 probes; volunteers enrolled in 3 to 4 s, against 1 s before it | 1 s at most |
| 5. A replayed ClientHello that names P-521 | 0, 1, 324 bytes each | 3.5 ms of a portal's processor each, against 1.1 for X25519 | refused, for 0.5 ms |

1. A post took its place before its body came, and kept it for 2 s, so 2,048 a second filled the gateway. Reading and writing now have
   places of their own, where the oldest always gives way. At this rate a body that trails its headers has 0.25 s: the slowest
   lines can still be kept out. No such line was tried. A front that buffers requests would have hidden the flaw.
2. A relay with no trunk that answers at its address gets no verdict for 20 s. We dropped a sound relay's trunk with nftables; a censor
   would do so to its own. It learns when that is given a home, and then needs one identity there: by our reading about 64 puzzles, and one address.
   We asked only one member. An identity now holds four places, so the lane begins to shed at 1,024 identities in such homes.
3. Allowing one call back for each solution had raised the price only to 256 puzzles. With no new volunteers a network loses a fifth of its relays a day, though
   at this strength a patient volunteer still gets in. The places are now shared by the applicant's network. Senders in 256 /16s would still hold them.
4. This mostly failed: the patrol found a free place now and then. In the simulated test, where the attachments come in one burst, a
   volunteer was still not enrolled after 5 s. Probes are now shared by address. The attachments still cost the portal more than a core.
5. Desks, ingresses, gateways and the council's mesh now leave the dear curves out. A relay's listener and the portal's end of a tunnel have since followed.

## Worked, and not fixed

**6. Hostile controls.** A round is good if most of eight relays answer within 2 s, and anyone can be one of them. Ten volunteers joined the
20 honest relays, five at each portal. Each pinged four times as often, so that it was always "just heard" where an honest one is half the time,
and stood behind `socat` and a sleep of 2.5 s. Probes allow 12 s, so all were enrolled and none was set aside as closed.

| four relays frozen | the portal's last greeting, which dates its verdict |
|---|---|
| without them | 1.8 to 2.1 s |
| with them | still greeting at 30 s, when we stopped; the portals had logged that they were stalled |

Dead relays are then not replaced. By the code, a stalled portal is also not drawn from, and the users of its dead relays pay vouchers. The cost
is a puzzle and an address for a third of one portal's relays, and next to no bandwidth. Smaller shares were not tried. Moves to a sibling are never refused,
so each address can enrol at every portal and all can then gather at one.

*The fix that we would make:* keep the controls that answered in time from round to round, and replace only those that did not. Hostile ones then
drop out after one failure each, and the set soon holds relays that answer. Setting a late control aside until its next probe would not do, since it need only
answer that probe promptly. Not built: it changes the rule that guards against false verdicts, and needs the seeded simulation with hostile relays added.
*Since fixed* in another way: see [163](163-hostile-controls.md).

**7. Hellos that never end.** 800 connections a second each sent 64,020 bytes of a 64 KiB ClientHello. In 12 s, and 614 MB from one address, a relay reached 1.2 GiB.
A small machine would kill it, and a dead relay earns its home a free successor; we set no limit, so that step was not tried. It takes 400 Mbit/s,
which would fill many volunteers' lines anyway. *The fix:* close a stranger that has sent more than a few KiB. Desks, ingresses and gateways
have the same shape, and were not tried. *Since fixed:* a relay, a desk and an ingress now close a stranger after 8 KiB. The same flood for 12 s
took a lone relay to 980 MiB before, and to 30 MiB after. One that stops just short of the limit was not tried, and gateways have no such limit.

## Failed

- **Knocking a relay out with hellos.** A serving relay was pinned to one core. At 600 P-521 hellos a second the core was full, and its user fetched 10 pages
  of 10. At 2,500 offered, the user lost 2 of 10 and moved to another home. No relay was reported gone, so the flood bought what a block would have.
- **Flow records of the egress.** In 100 s of new connections under tcpdump, the egresses called nodes, a gateway and the test's web page, and no relay. All 34 calls
  to enrolled relays left from an ingress. The desks called only an applicant. Connections opened before the capture were not examined.
- Our first try at 3 named a closed port, which refuses at once and so holds nothing. Our first timing of verdicts read a counter that is rounded, and showed none.

## Read, and then shown by tests

Each of these has a test in its package's `crowding` file, which failed before the change. None was tried on a running network,
and the remaining costs are worked out from the code, not measured.

| attack | the test, before | the change |
|---|---|---|
| Listed nodes that never answer hold a gateway's places, 256 each | two mute nodes held all 16, and a post for a sound node was turned away | batches have 7/8 of the places, shared by the server that each waits for |
| Replayed solutions hold a member's 1,024 places for Joins, 3 s each | one address filled them, and a node in another network was told "busy" | the places are shared by the sender's network |
| A Sybil uses up its relay's monthly cap | reported as a withdrawal, which seating never doubts | reported as gone, and still refilled at once |
| An enrolled relay attaches again and again | 200 attachments in 10 s made 201 reports | ten reports, and then one in 5 s; verdicts are not limited |

- **Mute nodes.** With n of them, a sound server can still have about 3,584/(n+1) batches waiting. To shut it out takes 3,584 listed nodes.
  We did not build a shared limit on parcels, which would have cut an honest gateway's capacity to a seventh, or a limit for each
  node that shrinks with the free places, which some two dozen nodes defeat by filling theirs in turn.
- **Joins.** Holding the places now takes 1,024 node puzzles every 8 epochs, 1,024 /16s and 340 Joins a second. A member also kept only 128 connections
  to nodes, so Joins for more addresses than that could close those of its routine pings. Calls back now have 2,048 of their own. No test shows that part.
- **The cap is only narrowed.** Doubt lasts an hour, and begins with a home's second loss. So one identity still buys the first successor with one cap's
  bytes, and later ones if it takes over an hour on each, up to the home's seats and its budget of refills. We did not make every withdrawal doubtful,
  since two honest restarts in a home would then draw on the network's small budget.
- **Reports.** One ticket still makes 12 a minute at each portal, and one more for each time that it is found gone, which took 1.3 s in the test. Each
  attachment still costs a handshake, a probe and a reading of its grants. A relay that has used up its allowance waits up to 5 s to be reported back.

## Read, and not tried

- Desks and ingresses have nothing like the gateway's governor, and share a process with every tunnel.
- The puzzle, the list of nodes, restores and the bounds on time were neither read closely nor attacked.

## Also

`TestRelayThatForwardsNothingLeavesTheReserve` allows 100 s, and failed 5 times in 30 before any of this: a routine probe came after up to 90 s, and
its verdict takes 18. Probes now come after 45 to 75 s. The test is unchanged, and its slowest of 60 runs took 91 s.
