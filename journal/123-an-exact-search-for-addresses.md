# An exact search for addresses

**Problem.** The search raised two alarms that had to be explained away: two P6 finds in the whole country
([073](073-the-whole-country.md)), and P7 for hostile relays while they enrolled on shared machines.

**P7: the cause.** A desk tells an applicant the address and port that it came from. The search read ports in both byte
orders, and on a shared machine the relay's own port, turned round, can be a neighbour's. To confirm it, 100 hostile relays
enrolled in a network namespace whose outgoing ports were restricted by their low byte:

| outgoing ports | search | P7 violations |
|---|---|---|
| low byte 0 to 15, so that some read as listening ports | old | 11 |
| low byte 32 to 47, so that none does | old | 0 |
| low byte 0 to 15 | new (575ebd6) | 0 |

The search now passes over a member's own address and port, and only on the connection that has them. Reading one byte
order would have been simpler, and would miss what Go's own `AddrPort.MarshalBinary` writes.

**P6: nothing can settle one short match.** In 16 GiB of noise, with 40,000 addresses on 100 machines, the search made 384
four-byte matches, 3 six-byte ones (4.9 were expected) and none in text or in 16 bytes. The options:

| option | |
|---|---|
| count only text and the 16-byte form, which are all that the shipped code writes | exact, but blind to any new, shorter encoding |
| judge a match by whether the bytes around it look random | wrong both ways: most random fields are so short that a chance match has structure beside it, and a real contact has keys beside it. Not built |
| pass over TLS records | the first plan. But the two finds were at nodes, whose traffic is sealed parcels and not TLS. Not built |
| give relays IPv6 addresses, which no encoding makes short | exact, but the trials would no longer test IPv4. Not tried |
| **judge short matches by their number** | chosen |

A long match is a violation by itself. For short ones the checker bounds the chance of so many different addresses, from
the bytes that a role saw. Under one in a million is a violation. For six bytes, under one in a hundred voids the run, so in
a trial one match still fails it, as before. The country's two would be a note, with 48 bytes from each side. This also lets
the search look for bare four-byte addresses, which it never did.

**What is left.** In a run as large as the country, a leak in six bytes of fewer than about five addresses passes as chance,
and more can if disks are the place, since the bound counts every copy of a directory. The same code would be caught in
the trials. The margin of 16 for four-byte matches in files is a guess, not a measurement.
