# The second client on every carrier

**`outsider` now dials `udp` and `web` too, and its networks have a third of their relays on each carrier.** Both dialers were written from
docs/carriers.md, with stock quic-go v0.67 against the relays' fork, and both carried a page at the first attempt.

They needed six guesses, all right, which the page now states: `part` counts from 0; `length` is the data's; both directions use the first flight's
ID; datagrams have no associated data; the path takes the *first* 18 bytes; the token is unpadded.

**Chance is not coverage.** A run has few homes, and one of `offers` had no fetch by `udp` at all. So the scenario `carriers` picks each carrier by avoiding the
other two, and confines a real client to each. At first both kinds of client ran together, and one home stayed vacant for the 40 s that its relay was dead.
Real clients had paid to leave it on their way to their own carrier, which is the likely cause; with them run afterwards, all three homes got successors.

A failed fetch by this client used to be only counted. It is now a violation if a carrier's sound relays carry none of ten or more.

**Not done:** the site before a `web` relay is Go's reverse proxy, since the carrier's own tests have nginx and Caddy. The client sends no probes or replays, so P8 is still only varnia's.
