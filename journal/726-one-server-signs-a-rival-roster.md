# 726: Bug 226, one server's restore signs a rival roster (open)

**How it showed.** A standalone server was backed up, amended, lost, and restored as its guide says. The restore signed another roster of the amendment's version. Clients that had the amendment never learnt of the new era.
They kept their relay, but once that was gone they solved puzzle after puzzle, and each was refused. The servers said `ok`, and newcomers were served.

**Found by** a tester of the operator's tools.

**Cause.** A restore follows the newest roster that it is given or that a gateway has. Here the gateway goes back with the council, so this is [bug 110](610-a-directory-without-a-draft.md) with no further fault. A client skips a version that it has.

**Test.** `TestBugOneServersRestoreSignsARivalRoster`, which is expected to fail. Its control gives `restore` the newest network file, which avoids the bug. The guide and the server now say to do so.

**Why it is open.** The restored server holds exactly what it would if no amendment had passed, so it cannot choose the right version. These were weighed, and none was built:

- A client could take a rival roster of a later era in place of its own. But then members who were removed could sign one, unless the two councils are the same, and all code relies on rosters never being replaced. This is the fix to try.
- A restore could pass some empty amendments. By the rules for rosters, whoever has N lost ones accepts the N+1st of the new era. But N is not known. An operator who knows it can try `amend --unchanged` N times.
