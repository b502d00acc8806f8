# 3200: Trying to make people pay by mistake

A model that wrote none of it read the changes of [2841](../2841-what-a-round-costs.md), [2840](2840-four-wasted-vouchers.md), [2533](2533-a-slow-front-seemed-frozen.md) and 2870 to 2872. The rule is that a fault of under 5 s moves nobody. Three changes broke it, or a promise beside it.

**Why no test had seen them.** In the client's simulation and on the test network, every relay was exactly as far away as the gateways. The simulation's new relays did not even have the 250 ms that real ones are assumed to.

## 3200 and 3201: a new relay got less than its 5 s

The simulation was given relays up to 250 ms further away, and ten patterns of faults. Each began while the client was online, just after a launch, or just after a move. These are payments in 300 worlds, just after a move, over `tcp`, `udp` and NAT.

| fault | before 2841 | with it | now, in 500 |
|---|---|---|---|
| the path, for 4.6 to 4.99 s | 0, 0, 0 | 3, 0, 0 | 0, 0, 0 |
| the line for up to 10 s, then the path for under 5 | 0, 0, 2 | 24, 13, 33 | 1, 0, 5 |

- **3200.** The 5 s began without the assumed distance. That was written into limit 324, but it is a voucher for a shorter wait. Taking it back **costs every second round 0.25 s.**
- **3201.** The council's answer to the move was taken to show that the line worked, so an outage of up to 4 s just after it counted against the new relay. Now a gateway that is slow at the start of a second round delays it, as in a first.

`TestABusyGatewayInTheFirstRoundAddsNothingToTheSecond` kept the gateway busy into the second round, and so demanded 3201. It now allows for that stall, of 1 s at most, and only in the worlds that have one.

## 3202: a launch forgot how far the relay is

The wallet kept only how much further the relay is than the line's quickest handshake. At a launch that handshake is the relay's own, so nothing was left. In a later fault a near gateway set the line's round trip, and the last trial was given up before its answer could come.

With a gateway at 40 ms and a `udp` relay at 180, a fault of 4.5 s at a launch cost a voucher. The longer wait over UDP had hidden that. Over `tcp` it showed at 440 ms, with a fault of 4.95 s, and that rule was older.

The wallet now keeps the whole round trip too. It may be from a slower network, so it adds 0.5 s at most. Where gateways and relays are equally far it changes nothing. A wallet from before has none until its first answered dial.

*A wrong guess:* the first try at this paid nothing. The estimate swings between 0 and 125 ms from one launch to the next, and that try had an odd number of them.

## 3203: a page waited behind the client's own test

`TestALineThatDropsBursts…/in_bursts_of_two` failed in about 4 of 90 runs, each with a page of 10 to 11.5 s. The guess was that the line had falsely cleared itself of spacing. A trace showed that it had not, and that some 60 packets came down in a row: the 64 KiB of a comparison, which fill that line for 8 s.

A comparison now asks for four pieces, two at a time. That halves the queue, and keeps a path of 4 KB/s full at a round trip of 4 s, so the test for a trickle is as it was. The longest page in two minutes was then 7.8 s, in 39 runs. No new test forces a comparison into that window.

## What held

| tried | result |
|---|---|
| The whole line down for 4.6 to 4.99 s, for any time up to 15 s, or again and again; a relay that then stands still for 2 s | no payment in the simulation |
| A path's fault of under 5 s, behind a gateway that stalls or ignores pings at random | none but 3200 |
| On a whole network: faults of 4.9 to 4.99 s, each way and both, of the path or the line, on three carriers, with a far relay or a far portal | none but 3202, in 18 runs of up to 12 faults. Over `udp` they ended with several dials open |
| Real processes on four busy cores, once each, after the fixes: `blips` with half the people's lines down for 4.9 s every 14 (400 people), `shaky-lines` (600) and `lost-udp` (600) | no violation and no mistaken move. Only the last had moves, 32 |
| A relay that says it drops packets | It holds people who are blocked from it for 5 min 4 s, if it says so every 4 s, and not at all at 7 s. It could not hold those before. That is within limit 44, and its reports share a rate limit |
| `accounts-recent` cut at every seventh byte, with and without zeros after; files that bb53a529's code wrote | Every whole step is kept, through a second crash too |
| A roster of 60 lifelines, in bb53a529's code | It is refused with an error, as the changelog warns |

## What is left

- **An answer from just before an outage** covers a control for up to 4 s. A path's fault on both sides of an outage of 4.5 s or more, under 5 s in all, cost 30 payments in 2,700 worlds, where it had cost 12. The relay was out of reach for over 5 s in each. Limit 324 now says so.
- **A relay that is slow just after a fault.** With 4 to 5 s of fault, and answers up to 0.5 s later than usual, the shorter wait over UDP paid in 24 of 300 launches, against none. Over `tcp` 47 did, before and after. That shorter wait has [since been withdrawn](../2841-what-a-round-costs.md#the-shorter-wait-over-udp-is-withdrawn).
- By reading only: a silent relay sees one portal hello in several dials, which could link two addresses of someone who changes network meanwhile. The dials' timing shows that too. Its keys serve one connection.
- By reading only: the verdict that a line freezes rests on the first suspect connection. If that was only slow, a second that is frozen must stall once more.

**Tests checked.** Those that changed in `ask/client`, with its transcripts, and in `gatewayhttp`, `lifeline`, `lifelinehttp`, `discover`, the roster, the wallet, and the test network's NAT, policed and poor lines. None is looser. The deleted `TestASilentConnectionIsNotUsedAgain` follows a change of rule: a server that holds a request and answers pings now keeps its connection, if there is no other way.

**Not tried.** A line that freezes but leaks, starved clients, and the arguments for 1892 and 1434, which were only read.
