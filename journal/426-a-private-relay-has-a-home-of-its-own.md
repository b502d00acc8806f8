# A private relay has a home of its own

**Result.** `hopscotch relay --private` serves only those who have the link that `hopscotch share` prints, at a portal with `--private-relays N`. `TestAPrivateRelay` has real processes refuse it, admit it, find it again after a crash and a new
address, and revoke its link while a friend is connected. It searches the traffic, disks and memory of all nodes, gateways and members for its addresses. Nothing was added to the council's state, and lookups are unchanged.

**The problem.** Nodes store only what the council has granted, and a grant normally means a seat in a home that the council fills.

| | |
|---|---|
| put the address in the link | Not built. It breaks when the address changes |
| a kind of home in seating that vouchers cannot enter | Not built. Every rule of seating would need an exception, and a mistake would seat a private relay in public. A threshold could read its address |
| a second kind of record on the nodes, signed by the portal | Not built. Replicas, repair and lookups would each need a second path |
| **members endorse an ordinary grant, and remember nothing** | (chosen) |

The home's secret is a hash of a key that signs the request, so no request can name a public home's region, or another owner's. The grant carries the relay's own BLS key where the council's would be, and the link carries the signature that opens it.
So a client treats the link as an identity, and verifies and decrypts as always.

**Why the censor gains nothing.** A private relay is never enrolled, so it is in no reserve and no home, and no voucher can draw it. The test asks each member for its list. A private grant opens no public record.

**What it did open.** An owner can try keys until its region falls in a chosen shard, and a full shard refuses new registrations, public ones too. So private records may take only half of a shard. Private relays can still crowd out one another.

**Revoking** replaces the one seed behind the link, the home and the listener's secret. The relay withdraws, drops its connections, and enrols again for a puzzle. A link for each friend would need a secret for each at the listener, in all three carriers, and was not tried.

**Limits.** A new address cannot be published while the council is down, and neither can the next epoch's registration. Friends who know the address keep using it. A client uses either a private relay or its own home, and does not fall back by itself.
In one run by hand, on `udp`, a friend kept browsing with the whole council and the relay's portal killed, and a new friend connected once the council was back.
Private relays were not tried on `web`, or in Varnia's live runs.
