# Fair shares in a tree

**Problem.** Sessions and streams had no quota, and any ticket bought them. `brief/fill-portal.toml` gives the censor 12 identities and
two relays of its own. The portals ran out of open files, and so lost the council and their probes as well.

| `brief/fill-portal.toml` | connected | p99 | violations |
|---|---|---|---|
| before | 36% | infinite | P5 1, `recovery` 202 |
| after | 100% | 0.94 s | none |
| after, with the stronger strategy, which held 7,771 sessions and 19,968 streams | 100% | 0.84 s | none |

One run each. The first two rows are from a first form of the strategy, which dialled too slowly to fill a relay with sessions.
Another run was void, at a load average of 400: p99 9.2 s, and 9 mistaken re-hops.

**Options.** Only the last was built.

- *A fixed limit for each relay and client.* One low enough for 8,192 relays starves a busy one while the portal is idle.
- *Shares by identity.* It costs a puzzle and cannot be spoofed. But the portal, or the relay, would see the same key for months.
- *Shares by a hash of the address, salted by the relay.* It links a household's sessions for as long as the salt lasts, and each new
  salt gives a Sybil another share.
- *Shares by address, with random labels that repeat only in a crowd.* A prefix's first four carriers are unlinkable, and all its
  further ones count as one client. A Sybil gets five shares for each /16.

**Choice.** One package, `server/quota`. Nothing is refused until a pool is full; then the search for a victim goes down the tree, always
into the largest holder. It replaced the portal's budget, its sampling for lingering sessions, its slots for streams, and the relay's
counter and limiter. The unit that gives way is a whole session, which is told why.

**Cost.** `bench tunnel`, six pairs of runs in turn at load averages of 100 to 240. On loopback, as a share of TLS with smux: before
0.32, 0.24, 0.31, 0.31, 0.31, 0.35; after 0.32, 0.27, 0.26, 0.27, 0.36, 0.31. The 5 Mbit/s link was 95 to 96% full in all twelve.

**Memory.** A relay lets 512 carriers have bytes waiting, where 3,840 could each have held 256 KiB. We could not show the gain.
In `bench hoard`, 2,000 stalled sessions took the relay to 209 MiB before and 185 after, and the portal to 2.8 and 2.5 GiB, against a limit on
buffers of 1 GiB. With half the streams it was 97 and 118 MiB, and 1.8 GiB both times: the kernel takes about 700 KB for each socket first,
and nothing counts that. Other clients got through in every run.

A relay that stops reading its trunk could also fill 4,096 windows of 256 KiB at the portal. That was read from the code, and not tried
against it. yamux does not say what it buffers, so the trunk counts frames on their way in.

**Who is in service.** A client cannot reach a newly seated relay before the portal knows of it, since the registration goes through
the portal. With simulated time, a relay whose portal died served again at a sibling after 0.5 s, and after 5.1 s with the council down
too. In that case the sibling knows nothing, so all such relays get one share together, and a new ticket is a proxy until the council is back.

**Left.**
- Without `-max-rate` at the relay, a trunk's bandwidth goes by carrier. Taking turns at the trunk would let one slow line hold up all
  who share its label, because a write that waits for a window looks just like one that waits for the line. Not built.
- A censor with addresses in hundreds of /16s, or with its victims' own, outweighs them at a relay that it knows. It could as well block that relay.
- A Sybil can still use up a volunteer's monthly cap, at the price of that many bytes.
