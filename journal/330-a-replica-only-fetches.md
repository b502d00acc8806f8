# A replica only fetches

**Result.** An exchange between replicas has one kind of step, where it had two, and `replica` is 70 lines shorter. Nothing got worse in the simulation.
The price is a larger request: 77 bytes for each registration of the row, so about 2 KB in Varnia, where a row that was level needed a hash of 32.

**Before,** a replica offered a hash, was sent a list if that differed, worked out what each side lacked, and then gave and took in batches. **Now** it sends its list, and is
sent up to 32 records that it lacks. A peer that sees something new in the list asks in its turn. An exchange goes on only while the row changes, so old records cannot prolong it.

| `go test ./internal/varnia/sim -v -run TestSchedules -seeds 600` | violations | lookups with no majority | misses excused by two lost disks | exchanges |
|---|---|---|---|---|
| ff68221 | 0 | 21.9% | 21 | 580,344 |
| now | 0 | 22.0% | 19 | 620,115 |

**Limits.** A replica that cannot dial a peer is no longer repaired by that peer. P1 rests on a majority's disks and on catching up, which always dialled out.
A small network with 1,000 registrations in one row sends 77 KB for each exchange, twice a second at most. Traffic was worked out, not measured.

**Not built.** Sending the whole row whenever the hashes differ is shorter still, but is a megabyte each time in that small network. A list of bare digests would save about
30 more lines, but a peer could not tell which record is the newer, and catching up could stall behind 32 stale ones.
