# A session is a resumable byte stream, not QUIC

**Problem.** A download must survive the loss of its relay, and a relay must be unable to do more to a session than end
its carrier. Turbo Tunnel's answer is a packet protocol (QUIC or KCP) over the carrier. But our carriers are TCP: they
lose nothing until they lose everything, so a second loss recovery and congestion controller have nothing to do.

**Options.** Both were built, and measured in one process with client, relay and portal (`cd bench && go run . layers`
at commit beaa549; three runs on a shared 32-core machine). The link is 5 Mbit/s and 150 ms, shaped in user space without
loss, and the portal is 40 ms behind the relay.
- *Pipe.* Fresh TLS 1.3 to the portal on every carrier. Inside it, a byte stream with offsets and a 2 MiB replay buffer.
  Inside that, yamux.
- *quic-go* over a length-prefixed carrier. It was spared WebSocket, and any check of who names a session. It would
  have needed one: a relay sees the name, and could otherwise draw the session back to itself after the client has left.

| | pipe | QUIC |
|---|---|---|
| loopback, as a share of plain TLS with smux (target 0.33) | 0.59 to 0.62 | 0.26 to 0.30 |
| share of the link (target 90%) | 93% | 91 to 92% |
| first byte, from nothing (target 750 ms) | 709 to 710 ms | 718 to 727 ms |
| the next 500 kB after losing the carrier | 1.53 to 1.57 s | 1.57 s |
| idle session, all three parties | 203 to 205 KiB | 229 to 231 KiB |

**Choice.** The pipe. It is twice as fast where CPU is the limit, which is what a portal pays for, and it is the only one
that meets the loopback target. It also tells the client that a carrier has reached the portal before any session is
committed to it, which is what racing relays needs. Its price is some 500 lines of our own; the cryptography is all TLS.

**Wrong guesses.**
- We expected QUIC to resume seconds later. With a new carrier dialed at once, it resumed just as fast. Long gaps, in
  which its probe timer backs off, were not measured.
- Four round trips on paper (TCP, TLS, upgrade with the inner hello, data) are 680 ms, but the first version took 761
  to 773 ms. The first byte waited for the whole of a 16 KiB yamux message, which straddled two 16 KiB records. Frames and
  messages now begin at 1 KiB and double.

**The multiplexer.** smux has no reset: a portal could not tell a finished upload from an abandoned download, and a
destination that broke would look like one that had finished. libp2p's yamux has half-close, and resets with a code, which
also carries the portal's refusal.

**What is not done.** A session that the portal has never confirmed is not offered to another portal, since the first
may have acted on it, and a request would then be made twice. Its streams fail instead.
