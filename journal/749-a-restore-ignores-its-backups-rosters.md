# 749: Bug 249, a restore ignored the rosters in its own backup (narrowed, and open)

**How it showed.** The only gateway had been replaced, and then every member lost its data. The backup was newer than that, but the operators gave `restore` the founding network file.
It failed on the old gateway and suggested `--without`. With that it asked nobody, and signed a rival of roster 1. The council was split from its gateway and portals, and a newcomer got no home.

**Found by** a tester of the fix of [bug 216](716-a-restore-with-an-old-network-file.md).

**Cause.** `restore` took rosters from the network file, from the member's own `data`, and from the gateways that those list, but never from the backup.

**Fix.** Before it asks the gateways, it verifies and adds the rosters in the backup's `network.json`, or in the `origin` file, whose state has always held those of its era.
A state that is still ahead of the known rosters is refused. The error about a gateway, and the guide's first step, say to fetch the newest network file.

**Test.** `TestBugARestoreIgnoresTheRostersInItsBackup`, on real processes: from a copy, from an `origin`, and from a copy that lacks its `network.json`.

**Cost.** No format changes. An `origin` is read once more.

**What remains.** An `origin` from a later era than any known roster is refused, as before, until the operator fetches a newer file.
If the backup and the network file are both older than an amendment, and `--without` names every gateway that they list, nothing can know of it, and the restore is its rival.
`TestBugARestoreThatAsksNoGatewaySignsARival` is expected to fail. This is not [bug 110](610-a-directory-without-a-draft.md): a gateway that replaced those may be up, with the roster. Refusing to go on when no gateway has answered, unless told to, is the fix to try.

**Attacked.** The first case, run again on real processes with the founding network file, declared roster 3, and a newcomer got a home.
