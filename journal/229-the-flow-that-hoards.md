# The flow that hoards is the one that goes

**Result.** A `udp` flow has an allowance of its own, and a relay that is short of memory drops flows, not whole /24s. In all fourteen attacks a client at the attacker's own
address now keeps its stream. The measured heap of [225](225-measure-the-heap.md) stays, as the only bound that no peer can mislead.

**Problem.** 225 removed the test that a hoarder is dropped and a reader beside it is not, and the new code would have failed it. In Varnia a /24 holds many honest people.

**Choice.** Count the bytes handed to QUIC, less those read from the stream. Write off an eighth of what is read or written, for headers and acknowledgements, and
never go below zero. The eighth is a judgement: by arithmetic, bulk traffic needs about 3%. A flow ends at one and a half windows, since an honest one can fill one. When the heap is full, that count and
the bytes in flight rank the flows, and each round takes half of the weight.

| | before | after |
|---|---|---|
| one flow sends single bytes behind a gap, with memory to spare | lives until it idles out | is ended; a flow beside it with a full window is not |
| the attacker's neighbour keeps its stream | in 0 of the 3 attacks tried | in 14 of 14 |
| a real relay's peak, with 30 such flows, eight at a time (one run) | 214 MiB, by shedding | 142 MiB, with no shedding |

The count of stream frames that 225 removed held that last attack to 46 MiB, and is still better at it. It saw no other kind of frame.

Honest flows stay clear of it. In the twenty downloads of `cd bench && go run ./border rivals udp`, with up to 5% loss each way, none reached 70% of its allowance.

**Wrong guesses.**
- That unread bytes are enough to rank by. A download that is no longer acknowledged has none, and its neighbour was dropped. So the congestion controller reports what is in flight.
- That it is enough to report that when a packet is sent. A flow that had finished sending kept its weight, and on busy cores the neighbour of idle flows was dropped in 7 runs of 24. With a report at each acknowledgement, in none of 24.
- That the first test of a lone hoarder tested anything. The old code passed it, when the hoarder idled out. It now asks why the flow ended.

**Not built.** The allowance in place of the heap. It must admit a window, and a few dozen flows that each stop short of it fill a relay.

**Limits,** from the code; none was tried. A peer can hide a hoard behind eight times as much real traffic, and honest flows may then be dropped before its own. So may they if it has many /24s. An honest upload that
waits on a slow portal weighs as much as a hoard. A flow of only tiny messages or keep-alives uses up its allowance after some 25,000 packets, and its client dials again.

**So `udp` is no longer a default.** This bound is not strict, and an attacker found a second way to a free successor: 150 ordinary sessions of one identity got a `udp` relay on a
1 Mbit/s uplink judged gone. A volunteer now gets `tcp` unless it gives `--carrier udp`, and its port is the same as before. The price is the one in 225's table: one rule at the border stops nearly every relay.

## A probe takes 32 KiB

The allowance did not protect portals. Six relays in reserve attached again and again for 40 s, and answered each probe with frames that QUIC keeps. A probe or a greeting now ends after
32 KiB of authentic datagrams, counted outside QUIC. Of 300 honest probes the largest took 9 kB; with a fifth of the datagrams lost each way and 600 ms of delay, 18 kB.

| the larger portal's peak, from about 80 MiB; one run each | with the allowance | with the cap |
|---|---|---|
| single bytes behind a gap | 1,024 MiB | 89 |
| the same, stopping short of the allowance | 1,344 | 89 |
| gaps in CRYPTO, before the handshake | 755 | 90 |
| gaps in CRYPTO, after it | 457 | 95 |

A client of one such relay grew from 43 MiB to 52 at most, and moved within 2 s. A relay that hides its hoard behind real traffic was not tried.

## Two limits that remain

**A flood still makes a neighbour pay to move.** That happened in 5 of 7 floods before the allowance, and in 2 of 7 with it: gaps in CRYPTO before the handshake at 62 Mbit/s, and all attacks
at once at 311. We guessed that shedding was the cause, since it stops all intake. A listener that went on taking finished flows' datagrams while it shed failed both of those floods too, so it was not kept.

**A `udp` relay's own sending starves its uplink to the portal.** With 150 sessions at a relay behind 1 Mbit/s and half a second of queue, its flows offered two to five times the line, before any session had
moved a kilobyte. The connection to the portal got 1 to 12% of the line and lost up to 86% of what it sent, and the relay was judged gone after 19 s, in both runs. On `tcp` the same load offered at most 2.7
times the line, and gave no verdict in 90 s. Each flow has its own congestion control, so nothing slows their sum. The smallest fix is one limit on the listener's socket for all flows, retransmissions included,
that falls when the uplink's round trip rises. That is a second congestion controller, and was not built.
