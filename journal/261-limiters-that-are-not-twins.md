# The limiters are not twins

**Result.** A review guessed that the limiters' 1,358 lines could be one pool and one gate, in 800. They lost 87 lines. Since
[130](130-fair-shares-in-a-tree.md) and [210](210-one-gate.md) nearly every bound already is `quota.Pool` or `admission.Gate`, and each of the
rest stops an attack that those two do not.

**What went.**
- The listener's limit on a stranger's bytes, and `Release`. Nothing had used them since relays took to the carriers.
- Three accept loops (`rpc`, the portal, the relay), now `listener.Serve`.
- Two maps of work in progress (an identity's checks, a server's parcels), now `quota.Counter`.

**What stays.** None of these was built. The reasons are from the code and its tests, and the savings are estimates.

| merge | saves | why not |
|---|---|---|
| `listener` into `quota.Pool` | 100 | The pool refuses a newcomer whose address holds the most. A censor behind its victims' own address then keeps them out ([132](132-places-for-strangers.md)) |
| `listener` and a carrier's pending peers | 35 | The first makes a busy address pay at once; the second picks among the 64 oldest. Under a quick flood the second loses honest peers once there are over 64, and the first loses those who share the flood's address. Each suits its own port |
| `rpc`'s places for handlers into `quota.Pool` | 35 | The pool makes room by ending what is under way. `rpc` keeps room free, and so never has to end a handler |
| the gate's tree of owners into the pool's | 30 | One takes turns and the other ranks by holdings. One tree with both orders is harder to read than two |
| the puzzle's queue into the gate | 60 | It bounds memory, never runs two jobs for one puzzle, and ranks by a stamp that was paid for ([139](139-every-hash-costs-a-search.md), [140](140-the-best-stamp-goes-first.md)) |
| a relay's labels as a keyed hash of the address | 35 | That links a household's sessions (130) |
| counting a trunk's unread bytes by yamux's memory manager | 100 | That sees windows, not bytes: 25 GiB for 100,000 idle carriers |

**One to measure.** A gateway gives a client's next two batches for the council a better rank (about 45 lines). That was for a check followed by
a redemption, which are now one request ([195](195-one-request.md)), and a newcomer keeps its voucher if the redemption is shed. Only
`brief/overload.toml` with a starved council can show that it is not needed, and that run was not made.
