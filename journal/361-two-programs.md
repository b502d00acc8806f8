# Two programs

**Result.** `hopscotch` has `connect`, `relay`, `status` and `lookup`, in 19,950 lines and 18.6 MB. `hopscotchd` has those and all the rest, in 37,500 lines and 66.0 MB.
The one program had 37,800 lines and 66.2 MB. (Linux, amd64, not stripped.) The budget for `hopscotch` is 18,500, and is **missed**.

**Problem.** A user had to download and trust a consensus engine.

The shared commands are in `cmd/internal/user`, and the reading of flags in `cmd/internal/cli`. A node is run by a volunteer, but is in `hopscotchd`: it would bring `rpc`, `replica` and the
directories with it. The split alone gave 21,033 lines. `deadcode ./cmd/hopscotch` then showed the servers' halves of shared packages.

| moved | to | lines out of `hopscotch` |
|---|---|---|
| the gate, which the tunnel's server is now given | | 293 |
| the bounded listener, of which a relay used only the accept loop | that loop to `host.Serve` | 170 |
| messages between portals and the council | `message/control` | 300 |
| laying out a directory | `keyspace/placement` | 200 |
| tickets, locators and tags | `portal/enrolment` | 120 |

These cost 70 lines in all, of packages' headings and imports. The layering test keeps each of them out.

**Left,** with estimated savings. Together they would reach about 18,600, so the budget also needs something to be removed.

| what | lines | why not yet |
|---|---|---|
| the tunnel's server | 680 | it works inside the resumable stream's lock. That stream needs a package and an interface of its own first |
| the puzzle's queue and memory | 270 | it and its tests need the hashes, which are private |
| opening and signing parcels, and nodes' messages | 190 | they share the private formats of sealing |
| the portal's end of `trunk`, and signing in `bls` | 130 | the same |
| bits of `host`, `record`, `front`, `quota` and `line` | 110 | each is smaller than a package's heading |

The relay's own packages (`relay`, `portmap`, `trunk`) are 3,350 lines. A third program for volunteers would meet the budget, and remove nothing.
