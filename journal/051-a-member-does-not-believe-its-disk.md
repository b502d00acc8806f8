# A council member does not believe its disk

The rule for disks is now that of [241](241-one-rule-for-old-disks.md).

**Problem.** A member may come back with an old or empty disk, and cannot tell. If it votes again where it voted before, it
may sign twice, and is then one of the faulty third.

**Options.** Reasoned; the tests in `internal/council/ledger` exercise the choice.
- *Always sit out a few blocks.* Safe, but when all members restart, or one does while another is down, nobody can make
  those blocks.
- *Trust the signer's file if there is one.* That is CometBFT's way, and wrong for an old disk.
- *Sit out if the others can go on; otherwise ask them.* Chosen.

After every start a member needs heartbeats from `n - quorum + 1` others that have a disk, or from all. Each proves its height
with the votes that decided it. The member sits out two heights beyond the greatest. If nothing is decided for 2 s, or if
all have answered and too few are voting, it votes at once, but only after the last vote that any of them holds from it,
and against no block that it had precommitted.

A blank member takes a snapshot that as many others hold, byte for byte. If all have answered and fewer have a disk, it
believes those few, provided that they prove a decided block. It starts a new history only if *all* the others are blank
too. So founding needs every member up once: three blank members of four cannot tell founding from disaster.

**What is left.** A member with an old disk can still sign twice if the council is stalled without it *and* its earlier vote
reached only members that it cannot hear now. No protocol can avoid that and stay live. It then counts as one faulty member
for one height. If every disk is old at once, the council goes back in time; [101](101-noticing-a-restore.md) is how it notices.

**Time.** The state's time is the latest that a majority of members have signed, so a minority cannot move it. A member's
clock runs on monotonic time, takes the others' median at its start, and creeps towards the median of the wall clocks by
1% at most. If a majority restart while their wall clocks are wrong, the network's time follows them.

The state's time moves in ticks of up to 5 s, and a portal hands out the next epoch's grants by its own clock. Putting off reports
that were signed after a handover was meant to keep them from freeing a seat in use. It was not enough: see
[100](100-a-seat-is-never-taken-back-unasked.md).

**What a hostile member still gains.** When it proposes, it chooses among the shares on offer for a beacon (at most 21 sets
for 5 of 7), and it can try many blocks to steer seating's draws in that block, since every member knows the secret that
they come from. Neither shows it an address. A threshold signature would close both, at the price of a key ceremony.
The choice of beacons has since been closed without one ([120](120-one-beacon-for-an-epoch.md)), and a council that has gone back
in time now recalls its directories ([121](121-a-restored-council-asks-the-gateways.md)).
