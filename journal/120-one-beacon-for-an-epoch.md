# One beacon for an epoch

**Problem.** A beacon was the hash of whichever t members' BLS signatures came first, on the epoch and its nodes. Journal 051
took that for a small gift to a proposer. The second client's `rewind` showed that it is a wrong answer: a council that is
restored from a copy draws again, other signatures come first, and the epoch has two certified headers. Mirrors keep the first
and the council grants under the second. On 9e95291 epoch 15 had two beacons, 117 checks found a sound relay not registered,
and newcomers' good solutions were refused.

**Options.** Only the last was built; the others were reasoned, and not tried.
- *Derive it from the council's secret.* One line, and unique. But every member holds that secret, and so does every copy of
  `data`. One hostile member, or one stolen backup, could grind node keys into chosen rows and solve puzzles years ahead.
- *Wait for all n signatures.* Unique, but one dead member stops directories.
- *Threshold BLS, with kyber's DKG.* Anyone could verify a beacon, which nobody needs to, since the header is signed. That DKG
  has phases with complaints and deadlines, which would have to be fitted to blocks, and it is another curve library.
- *The Cachin-Kursawe-Shoup coin, over dealings that the ledger orders.* Chosen. circl, which was linked already, has the
  sharing, the proofs and the group. BLS and the roster's `beacon_key` go.

**How.** With n members, let t be the least quorum and k = 2t − n (2 of 4, 3 of 7, 6 of 16). Each member deals a Feldman sharing of
threshold k, sealed to the others. A dealing is accepted when t members acknowledge a good secret, and the first k to be accepted
are the key. The beacon is the hash of their k coins for the epoch.

- *It cannot be stalled.* Any t honest members include k who acknowledged, whatever the dealer gave the rest.
- *It cannot be foreseen.* k is at least a third of n, so one dealer is honest, and the hostile lack a share of its coin.
  Honest members give shares only for an epoch whose nodes are fixed. A copy of `data` holds the secrets only sealed.
- *It cannot be biased.* A coin has one value. A dealer who comes last sees the others' commitments, but none of their coins.
- *The work is bounded.* One dealing from each member for a council, and one share from each for an epoch, good or bad.

The dealings are kept apart, not summed into one key as in Pedersen's DKG. A sum can be used only by those who hold a good secret
of *every* dealing, and several hostile dealers could each cheat different members. Repairing that is what complaints are for.
The price is k coins in place of one. One coin costs a member of seven 4.7 ms on a loaded machine (`BenchmarkToss`), and an epoch takes three.

A change of members deals a new key. It waits until the old council has drawn what it has drafted, since whoever had seen the
shares could otherwise choose between two beacons by timing the last signature on the amendment.

**Result.** All 210 orders of three shares in seven give one beacon (`TestOneBeaconWhoeverShares`), and `rewind` passes. The coin is
not enough alone: see [121](121-a-restored-council-asks-the-gateways.md).

**What is left.** The key lasts as long as the council. Whoever gathers k members' seeds, at any times, and one copy of the state,
can foresee beacons until the members change; it used to take t seeds. Hostile members learn a beacon a block or so before
the others, when its nodes are already fixed. A proposer can still steer seating's draws.
