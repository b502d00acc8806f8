# The first whole path

Commit `433cfe5`, tagged `v0.1.0`, is the first in which a client holding only a link solves a puzzle, gets an identity,
looks up its region, and reaches a web server through a relay and a portal, with every member a process of its own:
`go run ./cmd/hopscotch demo`. Later versions are measured against it in [performance.md](../docs/performance.md).

It was designed for the flash crowd from the start, so it is not a slow baseline. What it lacked was nearly all
correctness under faults: see [090-bugs-found.md](090-bugs-found.md).

**Where it departs from the starting design.**
- A client keeps two spare vouchers, not one. When a wave blocks a tenth of the relays by outside means, a tenth of
  re-hops land on a blocked one, and with one spare those people would wait for a whole puzzle.
- A re-hop is two requests, not one: [008](008-ask-why-while-still-dialling.md).
- All of an operator's portals share the key that ends the tunnel, and the *grant* names it. Had the relay named it, in the
  part that it seals, a hostile relay could have named its own and read what it carries.
- Identities check in about weekly. That, and not relays' word, is how seating knows that a home has thinned out.
- A client uses its gateways through the tunnel by dialling them like any other site. Portals need no second copy of a gateway.
