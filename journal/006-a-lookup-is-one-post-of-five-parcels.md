# A lookup is one post of five parcels

**Problem.** A lookup needs four of seven replicas, in 8 KB, through a front that may buffer, without the gateway learning
the region. A registration is about 1.5 KB, nearly all of it signatures and shares.

| option | bytes of records, one relay | why not |
|---|---|---|
| all seven send the record | 10.5 KB | over the budget |
| four send it, and hedge | 6 KB; 12 KB with a successor | any one slow replica costs a round trip |
| the gateway removes duplicates | 1.5 KB | it would have to see which answers are equal |
| five are asked, two send it, three send digests | 3 KB | chosen |

The figures are calculated; [performance.md](../docs/performance.md) has the measured size. The gateway answers at the
fourth reply, so at least one of the two full copies is in it. A replica that names a digest nobody has sent is asked to
show it, and does not count until it has, so a liar can only remove itself.

**One post, not a stream.** Answers streamed as they come would be held back by a buffering CDN, and a post for each
replica needs HTTP/2 at the front. A batch with "want" and a deadline works through anything.

**Rows are disjoint.** A sliding ring would give each node 7 rows and up to 42 peers to repair with. Disjoint groups give it
one row and six peers, make proofs three hashes shorter, and hide a region among 21 in Varnia rather than 3.

**No TLS between servers.** Every request is already sealed to its server, and the reply to the request. So a cold
connection from a gateway to one of 10,000 nodes costs one round trip and no handshake.

**Time.** The median of a majority is not enough by itself: three liars among four answers choose it. The majority must
also *agree* to within the slack, and leases are judged by the latest time that any of them can have reached since the
request was sent. Otherwise a gateway could keep a lease alive by sitting on the answers.

**A hole found while writing the messages.** Each member's key for a home was at first returned inside the parcel. But
every member gets the same signed claim, so one of them could have sealed it anew to the others and collected a threshold
of keys, against P6. The claim now names a key of the client's, and home keys are sealed to that.
