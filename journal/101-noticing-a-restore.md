# A council cannot see its own restore, so portals remember for it

**Problem.** After a restore from backup, one puzzle bought three relays (`outsider/`, `-only restore`). The council had forgotten
a day of what it had signed, and went on as if it never had: it made homes with the same numbers, and so the same secrets and keys,
and it took spent vouchers again. It could also have given a seat twice. With no backup at all, it founded itself afresh.

**What needs no detection.** A home's ID now has 31 random bits from the block that made it, so it does not recur. An epoch has
one beacon, and issued directories are fetched back: see [120](120-one-beacon-for-an-epoch.md). Founding takes a permit, which
`keygen` leaves among the data of a new key, and which the first history uses up.

**What does.** Nothing can say which vouchers were spent in the lost day, or which seats were given. They must all be taken as
used, and that is too dear to do at every start. Options, reasoned:

| how to notice | why not |
|---|---|
| the operator says so | it is forgotten on the worst day of the year, and misses seven machines rolled back by their host |
| most disks are blank | also true when the few that are left are current, and false when all are old |
| after any long stall | a power cut would void two million people's vouchers |
| a file beside the key | it is lost with the disk |
| **something outside remembers** | chosen |

Each member gives each portal a *checkpoint*: the state's time, under a MAC of its own. The portal keeps it on disk and hands it
back with every `Watch`. A member puts the latest in its ticks. If f + 1 members have been at a time that this history never had,
the state makes good a restore, by itself and at every member alike. A member with a lost disk and no checkpoint supposes the worst.
No f members can cause it, and no portal can forge a checkpoint. But if every portal lacks one when the whole council
restarts, it supposes a restore that never was. In a network with one portal, that portal can do so on purpose. A member that has just started decides nothing until a majority has told the time.

**What a restore then does.**
- Vouchers count only from two epochs ahead, since the lost history took puzzles up to one ahead. Those headers exist already, and
  the refusal's hint points the client to them, so nobody waits for that epoch to come.
- Old homes keep the relay that they have, and never get another. Their members re-hop when it goes.
- No relay counts as secret, until new ones come.
- A revocable seat is never granted again, but its portal keeps the grants that it has ([164](164-what-the-last-trials-found.md)).

**Wrong guesses.**
- That voiding vouchers is enough. The same solution can be shown again for a new voucher, so the puzzle must be void too.
- That only members in doubt need to hold back. The member with the copy has no doubt, and in a test with no portal up it
  redeemed a spent voucher before the others' first ticks.
- That a home with no members in the copy is empty. It may have filled since, and `restore-all` found its relay unregistered while
  forgotten identities looked for it. Such a home now lasts as long as its relay.
- That five seconds of silence from the portals mean that nothing was lost, and that the last stall is the only one that matters.
  The second client's `rollback` put every member on an old disk with the portals cut off, and spent a voucher twice. A member now
  waits for a recent checkpoint, and supposes the worst if every portal lacks one, or none comes for six hours. 64 stalls are kept.

**What is left.**
- A council that has been restarted as a whole is idle until a portal reaches it.
- Everyone's spare vouchers are lost, and they find out when they need one: about 30 s of puzzle.
- Over the following week nearly everyone re-hops, as old relays die. That was not run in the model.
- If every member *and* every portal goes back together, or members go back by less than about ten seconds, nothing notices.
- A second restore in the same epoch, to a copy from before the first, lets a voucher from between them be spent twice.
- A hostile member can put spent vouchers into the first block or two after a restore, before the others' ticks.
- Not tried: fetching lost seats back from the portals, which would spare the re-hops.
