# 932: Rollbacks that nobody can see

Each argument gives two runs that look the same to every honest party that must act, and that need different answers. None depends on how checkpoints, eras or quorums work.
They assume that a machine has no memory but its disk. A counter in trusted hardware is another witness, which a snapshot of a virtual machine takes back too.

**90, every server.** In one run all servers lose power, and start again. In the other a snapshot is taken at that moment, they start and give out a home, and all are put back.
Disks, clocks and messages are the same. The first must serve, or no network outlasts a power cut. In the second, serving spends that voucher again.
A new era at every such start would refuse the voucher. But it would void every unspent one in the first run, which loses confirmed data, and the second would still have lost its home.

**90, one member.** In one run a member of four crashes before it votes, and another is dead. In the other it votes, only that other hears it, and it goes back while that one is cut off.
The first must vote, or one death and one restart stop the council. Having outsiders save each vote first only adds them to those who must go back.
The member counts among the faulty third for that block, so one such fault forks nothing.

**109.** Let S be a set of witnesses whose word confirms a save, and R a set with which a restart goes on. In one run the council stops before a save, and those outside R are dead.
In the other it saves with S, goes back, those outside R are cut off, and those in both sets lie. So every design is beaten by as many liars as two such sets share.
If both must do without one dead witness, three witnesses share one. Four share one if a save must also outlast a dead portal and a dead gateway, which is [a choice](931-a-quorum-of-witnesses.md). From five on ours share at least two, so the first case, of one hostile portal, is closed.

**317.** In one run a lone server restarts. In the other the network grew, the server goes back to that same disk, and the newer servers are cut off. It is asked by a client that has only the first roster.
The first must answer. New keys for the founder at growth would not help, since the snapshot and that client both have the old ones.

**How far the harm goes.** `TestASnapshotOfOneMemberForksNothing`, `TestARollbackThatNoWitnessShowsCostsOnlyWhatFollowed` and `TestAnUnreachedFounderSpendsAVoucherOnlyOnceMore`:
identities from before the snapshot keep their homes, and a voucher buys one home in each history. `TestNoRestartMissesASave` tries every pair of sets of up to seven witnesses.

These arguments have yet to be checked independently.
