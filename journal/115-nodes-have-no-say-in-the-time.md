# Nodes have no say in the time

**Problem.** A client set its clock by a majority of its row. With four replicas lying, `outsider -only liars` got 76 expired
entries from a client whose own clock was right. The same rule was in three more places: a relay went by its replicas, a
portal by any row, and a restarted node by its peers. The trial `false-time` puts all of it together, and on the old code
gave 660 violations of P2 in 2,274 checks. It also gave 41 of `recovery`: one eclipsed row set a relay's clock, and that
relay then missed its registrations in a sound row.

**Options.**

| | why not, or why |
|---|---|
| The later of the phone's clock and the replicas' | A phone that is behind and eclipsed still takes an expired entry. The simulation catches it as the flaw `BelievePhone`. |
| Ask the council with every lookup | A parcel for each member, on top of five for the replicas, and no lookups without the council. Not built. |
| A time that the council signs now and then | A signature shows only that it is at least so late. Leases need the other bound, and that takes a fresh answer. Signed headers have the same lack. |
| **Keep a span that is certain, and ask only when in doubt** | Chosen. |

**Choice.** A clock holds the earliest and the latest that the time can be. It is told by enough council members to include
an honest one, or by a portal. Every answer of the council carries the time, so a client that asks for anything learns it for
nothing, and a connected one asks its portal once an epoch. Connecting needs no time at all, since a relay whose lease cannot
be judged is dialled anyway. The median ask in `false-time` took 0.72 s, against 0.71 s before.

The span is saved with the machine's boot ID and uptime, so it outlasts the process. That is what let the three other
mechanisms go. It counts time spent suspended, on Linux by the boot clock and elsewhere by the wall clock.

Vouchers are no longer dropped by any clock. One goes when the council refuses it, or signs another that is a whole life newer.

| | before | after |
|---|---|---|
| `outsider -only liars`, expired entries | 76 | 0 |
| `false-time`, P2 | 660 of 2,274 | 0 of 2,706 |
| `false-time`, `recovery` | 41 | 0 |
| `false-time`, background asks, p99 | 17.7 s | 3.3 s |
| `false-time`, lookups that failed; about 60% of regions are eclipsed | 17% | 54% |
| simulation, 2,000 schedules | | 130,635 entries, none expired |

**A wrong guess.** At first a new span was intersected with the old, to keep the precision of a quick answer through a slow
one. That passed 60 schedules, and failed 2 of 1,000, with an entry up to 3.7 s late. A span that has gone wrong can
still overlap a true one, and cut off its end. Now the newer simply stands (commit e7f3038 has the intersection).

**What it costs.**
- A client that has heard neither council nor portal since its machine started cannot complete a lookup, though it connects.
  No client could: a replayed past looks the same to it as the present. We chose P2 over P1.
- A server whose machine, not just its process, restarts while the council is down goes by its own wall clock. It used to
  ask nodes. Such a portal tells its clients that it does not know. No trial restarts a machine with a wrong clock.
- Off Linux, a span does not outlast its process, and a machine that is suspended *and* has its clock put back loses count
  until it next hears the time. Nothing was tried on a phone, and no machine was really suspended.
- A portal is believed alone.
