# 762: Bug 262, a client without IPv6 can be given a relay that has only IPv6 (open)

**How it shows.** A portal's enroller and ingress were put on IPv6, and a relay enrolled there. On real processes, a client with only IPv4 spent a voucher on that relay's home, and stayed offline.
To such a client the relay looks blocked, so it must pay again, and it then avoids that carrier over IPv4 too.

A portal probes its relays from its ingress. With an IPv4 ingress, an IPv6 relay was told that it is unreachable, and was never enrolled. So this needs an operator who gives an ingress IPv6.

**Found by** reading the code.

**Cause.** The council is not told a relay's family of addresses, nor a client's.

**Test.** `TestBugTheCouncilCannotTellAnIPv6Relay`, which is expected to fail.

**Tried.** Seating only tells carriers apart, so a portal could report `tcp` over IPv6 as a carrier of its own, with no change of rules. That is worse. Every mover asks to avoid its carrier, and the new one then counts as a refuge.
In seating alone, with a fifth of 800 `tcp` relays on IPv6, 1,000 of 1,000 who avoided `tcp` were sent to those, against 204 before. Nor can all clients without IPv6 say so in `avoid`, since a wish halves the homes that are kept open.

**Also tried.** Having the enroller refuse a relay without IPv4. That only removes relays on IPv6, which `TestARelayEnrolsOnlyAtItsOwnAddress` demands, and a portal with an IPv6 ingress could then enrol none. It was dropped.

**Left to try.** A family in each relay's event and each home request, under a new set of the council's rules.
