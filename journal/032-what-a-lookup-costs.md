# What a lookup costs, and why it is not a third of Kademlia's

**Problem.** The target is three times the lookups per CPU-second of go-libp2p-kad-dht. The first measurement, at commit
c1485e9, was 1.06 to 1.15 times (`cd bench && GOMAXPROCS=4 go run . lookups`; three runs on a quiet 32-core EPYC, where
Kademlia made 276 to 297). Kademlia checks no signature here, and at 98 nodes, all that 20,000 file descriptors allow in
one process, its first requests usually hit.

| where the time went | share |
|---|---|
| the client seals five parcels, and five nodes open them | 32% |
| the client opens five shares, and recovers the contact | 24% |
| the client checks six signatures | 13% |
| HTTP/2, system calls, garbage collection and the rest | 31% |

**Done.** A client keeps what its last lookup verified and unsealed. If a replica sends the very same bytes it does not do
the work again; the record is still returned only if the replicas have it and its lease is good. That gave 543 to 567
lookups per CPU-second where there had been 310 to 331: 1.9 to 2.0 times Kademlia, and 2.75 in one run in which Kademlia
was slow. It helps retries, and does nothing for the first lookup of a record.

**Not done.** The parcels are now over half of the cost.
- *circl's HPKE* seals in 69 µs and opens in 43, against the standard library's 96 and 51. That is about an eighth of a
  lookup, and not worth leaving the standard library for.
- *Asking four replicas, not five,* would save a fifth, and cost a round trip whenever one of them is slow.
- *Keeping a key from one lookup to the next* would remove nearly all of it, and is the only way that we see to the
  target. But a node could then follow one client from lookup to lookup. And it would help only a client that asks again
  and again, as the benchmark's do and real ones do not.

So the target is missed. Most of the cost falls on the clients' own devices.
