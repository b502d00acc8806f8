# One ceremony, from a library, at the full threshold

**Result.** The council has two threshold BLS keys, made and handed on by drand/kyber's `share/dkg`. One signs beacons and homes' names, and
one signs tags blindly. Each takes five members of seven, and outlives lost disks, changes of members and restores. It replaces the coin and
the OPRF of [120](120-one-beacon-for-an-epoch.md) and [135](135-tags-under-one-portals-key.md). It is longer than they were: about 860 lines for 712.

**Problem.** Our own dealing had no complaints, and paid for that with a threshold of 2t − n. So three seeds of seven and a copy of the state
gave every tag, and so every IPv4 relay, and every future beacon. `TestOnlyAThresholdOfSeedsGiveATagOrABeacon`, put to 96af294, fails for two
seeds of four, and for three and four of seven. Each change of members also made a new key.

**The curve.** Microseconds on one core:

| backend | sign | verify | multiply in G2 | |
|---|---|---|---|---|
| kyber's adapter for circl | 379 | 2,050 | 596 | kyber's `ibe` cannot use its scalars |
| drand/kyber-bls12381, on kilic/bls12-381 | 257 | 1,220 | 194 | chosen; not constant time |

**Fitting the library to a ledger.** It expects members who stay up and keep secrets in memory. Ours keep nothing: each time one must speak, it runs
the library over the transcript, with randomness from its seed. Recomputing a share takes 10, 16 and 77 ms with 4, 7 and 16 members, and
a key's transcript is 5, 14 and 62 kB (`BenchmarkShareFromTheTranscript`). Six things in the library shaped the rest.

| the library | so |
|---|---|
| In its fast mode, silence is a complaint, and dealers answer it by publishing that member's share | Only the ordinary mode is used. Members send empty responses, so nobody waits when all are up |
| A dealer whose deal came too late would justify it, and publish honest members' shares | It justifies only a deal that is in the transcript |
| Only a holder can compute the result | Holders confirm it, and the state takes what n − t + 1 say. A new key takes t |
| A member that misses the making of a key is evicted, and gets no share | A new key is at once dealt again, to everyone |
| A dealer sends itself no share, and a leaver cannot justify | Dealers have other keys than holders, and each lists itself as a holder number 0, to whom nothing is sent |
| Holders can disagree about a malformed deal that draws no complaint (read, not shown) | Such a deal is left out before the library sees it |

A phase ends when all have spoken, or 10 s after a threshold have. A roster is signed only once its members have been dealt both keys. In `swap` an
amendment took 0.7 to 3.8 s from the last approval, and 11.8 to 12.8 s with the leaver dead, with four members or seven.

**Why two keys.** A blind signer signs any point. Under one key a portal could ask for any beacon or home's key
(`TestBlindSignaturesAreNotUnderTheMainKey`).

**Not built.** Feldman dealings with complaints that anyone can verify, as in ETHDKG, would need no phases, deadlines or confirmations, and a
dealer that was down could deal later. We guess that it would be 150 lines shorter. But no maintained Go library that we know has it, and the last
protocol that we put together ourselves is the problem above.

**What is left.** The keys never change, so the seeds of a threshold of any past council give them, with a copy of the state from its time. A hostile dealer
can cheat an absent member: see [251](251-a-dealer-and-an-absent-member.md). The library also lets it choose a new key when one is absent: see [248](248-a-rogue-dealer.md).
