# Ask why while still dialling

**Problem.** A blocked relay and a dead one both look like silence, and so does a lost packet. The client must wait long
enough not to spend a voucher on a working relay, and the portal needs up to a second to call a relay dead. One after the
other, those two waits were going to be most of the 5 s.

**Options.**
- *In turn* (commit `1a31fee`). Dial once and leave retries to TCP. After giving up, ask the council.
- *Overlapped.* Start a new dial every 1.5 round trips. After two round trips of silence send a **check**, which is free
  and spends nothing. Redeem the voucher only when the council has said "alive" *and* a dial begun after that has failed.

`varnia run scenarios/brief/small-lossy.toml` (300 ms, 3% loss), three pairs of runs side by side on a busy machine:

| | cut off: p50 | cut off: p99 | everyone else: p50 |
|---|---|---|---|
| in turn | 4.45, 4.35, 4.34 s | 7.85, 7.62, 7.29 s | 2.06, 2.06, 2.09 s |
| overlapped | 3.86, 3.87, 3.85 s | 6.13, 6.43, 6.44 s | 1.61, 1.60, 1.60 s |

**Choice.** Overlapped. It costs a re-hop one more request, and the censor sees several SYNs where a browser would send one.

**Why the last dial must follow the verdict.** A phone that leaves a tunnel finds its relay silent and then the gateway
working. Without that rule every such gap would cost a voucher, and count towards retiring a good relay.

**Wrong guess.** That the gain would be mostly for people who are cut off. Those whose relay works gain more, a fifth of
their wait, because at 3% loss one of two handshakes usually avoids a retransmission timeout that a single one would meet.

**Left.** A blocked client still waits seven round trips, or a second, before it pays. That is about half of its wait. It
could be shorter on a clean line, at the price of more mistaken re-hops on a bad one.
