# 5521: the council's waits that stay open

[Entry 1602](1602-attempts-on-the-councils-open-bugs.md) has the earlier attempts. Nothing was built for these. They are one model's arguments, which nobody else has checked.

| bug | what was considered | why not |
|---|---|---|
| 1419 | Let the members follow the floors of most nodes, as they do the portals' | Anyone can run nodes, and a step forward cannot be undone. It would give outsiders a hold on the time, to mend a wait that needs most members' clocks to stay wrong |
| 1934 | Let a node with no time take that of half of its shard, if the council has set theirs | Four hostile nodes and one that has rebooted would then be a majority with a false time, where it now takes five. A time that a portal signs for the node's own nonce would be safe, and needs a new message |
| 1432 | Since [5520](5520-new-keys-for-new-members.md), a key that is lost can be replaced. So a change could go on without a silent member, and the council draw again if too few shares then sign | Drawing needs every member too, for the same reason. It would first need a ceremony that admits latecomers, and homes would have no key meanwhile |
| 5201 | Members already show their locks to one another, so any proposer could offer the locked block | It would have to fetch that block, and no test has a member that splits the prevotes |

**4395** was looked for on the fake clock, where no machine is short of processors. In 36 rounds four members of seven lost their disks, and up to three more crashed. All were healthy within 3.7 s each time.
That is no refutation: the audit also puts back old disks, and spends vouchers meanwhile. `TestSevenMembersAreSoonHealthyAfterCrashes` keeps four of those rounds.

**2741 and 31** were not measured again. Both need a quiet machine.
