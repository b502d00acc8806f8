# A `udp` relay measures its heap

**Result.** Under every attack that we tried a relay stays within 220 MiB, where it grew to as much as 1.3 GiB. It counts no frames. It measures its heap, and drops
flows until enough is free. Volunteers still got `udp` by default, until [229](229-the-flow-that-hoards.md).

**Problem.** The count of unread stream frames ([216](216-a-censor-tries-the-carriers.md)) closed one hole, and a review found a second, in 0-RTT packets. A relay that runs out of memory is gone,
so its home gets a successor for nothing. With a client that writes QUIC's packets itself, we found more: gaps in CRYPTO before the handshake and after it, connection IDs, and idle flows.

**Options.**

| | |
|---|---|
| count more kinds of frame | the next kind, or the library's next version, is the next hole |
| charge a flow for each packet, and refund what is read | acknowledgements and pings are never read, so a flow needs an allowance, and can hoard out of that for as long as it lasts. Not built |
| few packets until the handshake ends | closes the review's hole, and none of those after the handshake. Not built |
| no `udp` by default | one rule at the border would then stop nearly every relay |
| **measure the heap** | needs to know nothing of QUIC. It cannot tell who holds the memory, so it has to guess whom to drop |

**Measured.** The peak resident MiB of a relay in the demo, attacked from one address over loopback while its own client fetched pages. One run each, on four cores.
The attacks are those of `udp/hostile_linux_test.go`, with three times the flows, and 4,000 at most.

| attack | MB sent | before | after | the client's worst fetch, before and after |
|---|---|---|---|---|
| 0-RTT packets | 124 | 884 | 220 | 0.03 s, 0.14 s |
| gaps in CRYPTO, before the handshake | 42 | 609 | 208 | 2.3 s, 0.6 s; **it paid to move, both times** |
| the same, as fast as they can be sent | 188 | 532 | 213 | 2.3 s, 1.2 s; **the same** |
| gaps in CRYPTO, after it | 42 | 1,345 | 215 | 0.5 s, 0.3 s |
| single bytes behind a gap in the stream | 127 | **46** | 214 | 0.06 s, **1.0 s** |
| connection IDs | 203 | 642 | 204 | 0.1 s, 0.3 s |
| 4,000 idle flows | 25 | 483 | 191 | 0.03 s, 0.3 s |

No portal reported the relay gone. The old count did better against the one attack that it was made for. Floods before the handshake take the relay's processor, and
are the jam of 216 again. `TestNoClientExhaustsAListenersMemory` runs fourteen attacks at a bare listener with a limit of 64 MiB. The old code reached 768 MiB there.

**Wrong guesses.**
- That a dropped flow is freed. QUIC's timers kept the flow, and the flow its connection, and its pools keep buffers through one collection. A relay that was
  waiting on its portal kept the connection too: hence `carrier.Mortal`. A listener now takes nothing in until the memory is really free.
- That it is enough to stop reading. Packets that QUIC had queued went on growing, to 136 MiB of 64. The reader now yields after each 32 datagrams, and that peak is 65.

**Limits,** as they were before [229](229-the-flow-that-hoards.md). There is no bound for one flow or one home, short of the whole. The guess puts the attacker's /24 first only if it has sent more unread bytes than each other;
an attacker with many would have honest flows dropped too. By arithmetic, the limit is reached by about 1,500 honest clients at once. Dialers measure nothing: single bytes behind a gap cost
a receiver some tens of MiB for QUIC's first window, and a hostile relay could do that to a client or a probe. Neither was tried.
