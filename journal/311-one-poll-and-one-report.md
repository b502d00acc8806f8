# One poll and one report

**Result.** A portal keeps in step with each member by a `Poll` and a `Report`, in one goroutine for each where there were fourteen. In a die-off of a fifth of 1,000 relays,
the p99 wait of those cut off fell from 7.5 s to 4.4 s, and the median from 3.7 s to 3.1 s (one run each, 59a6b7f and its first form, eb44da5, on four cores of a busy machine). About 380 shipped lines went, of the 900 hoped for.

**Problem.** `Watch` named the relays that had changed, and `AskGrants` then fetched them, from three queues. Each `Report` waited for its block and was acknowledged. Copies of registrations went one to a
request, eight at a time. A successor's first grant came with twelve more. And a portal that was 3 s from the council counted as silent, since it had to be *in* a `Watch`.

**Design.**
- The state keeps a log of which relays each block changed. It is in no snapshot: whoever asks for more than it holds is told everything.
- The portal has a copy of what each member says of the whole *operator's* relays. So it never asks about one: a relay that comes from a sibling is known already, even with the council down.
  It believes what t copies agree on. A majority would not do: two liars and two honest members could confirm a relay while five endorsements from an old disk still stood.
- An attachment has a random name, which the state repeats. That is the acknowledgement, so no report waits for a block.
- Each epoch's grants have a height of their own. That replaced the reading ahead, and the rule that made portals start over when a directory came late.
- A portal is alive while it is not silent, so it no longer puts empty reports in the ledger.

**Options for when grants are signed.** `BenchmarkDieOff`: 8,000 of 40,000 relays are reported gone at once by 16 portals, and some 5,500 successors follow. Times are from the report, p50 / p99, on a busy machine.

| later epochs' grants | one member on 4 cores: the portal has the grant; the member has the registration | four members sharing 4 cores: t have the registration |
|---|---|---|
| one epoch in every poll (e84055b), two runs | not run | 1.7 / 3.3 s; 2.0 / 3.4 s |
| one every 0.4 s (40d1f2f), two runs | 0.28 / 0.45 s; 0.49 / 0.64 s, and 0.19 / 0.32 s; 0.39 / 0.47 s | 1.8 / 2.9 s; 1.5 / 2.7 s |
| all at once, under one height for all epochs (96d05e3) | 1.2 / 1.3 s; 1.4 / 1.9 s | 9.3 / 14.7 s |
| **all at once, until the answer has 256** | 0.45 / 0.71 s; 0.59 / 0.85 s | 2.1 / 3.5 s |

The second is quickest, but took 6 s to cache even a lone successor's grants, and `TestEpochsGoOnWithoutTheCouncil` caught that. The third is 36 lines shorter, and
signs thirteen times as much before anyone is served. With a core each, members are busy checking registrations. Seven members of eight cores were not run.

**Also.**
- The cache is a file for each relay that has grants, in place of bbolt. Dropping a relay's grants is an unlink, which waits for one write at most, and a damaged file costs one relay.
- A tick names a used seat in 40 bytes, where it gave the whole grant.
- In one report, the dead that nobody waits for come first, or a refill could draw one of them. The effect was not measured.

**Costs.** A portal learns the keys and standing of its siblings' relays. A relay that attaches again waits one block to be confirmed, or 10 s if none comes. After a die-off, the successors' later grants take some seconds. The portal keeps no registrations, so a member that
restarts lacks them until relays renew; clients then look them up.

**Mistakes.** Members first took only a report newer than the last as a sign of life. A portal that started with its clock a minute ahead would then have been silent for a minute.
And we tried sending each registration only once. The benchmark lost 9% of them, since members shed requests just when successors register.

**What stayed.** Tags, the knowledge of used seats, the portal's rule for going by its cache, and all of the ledger. Each answers a promise or a fault test, and we found no smaller way to. So `council` and the packages below it are 6,474 lines with `proto/bls`, not 5,500.
