# 731: No roster could tell the first programs to update

**How it showed.** `--min-revision 2` was refused as needing a newer version, and 1 tells nobody. So operators could not retire the clients and relays of 02eded9, with all their bugs.

**Found by** a tester of the operator's tools.

**Cause.** The fixes added fields and kinds, but `record.Revision` stayed at 1.

**Fix.** It is 2. New networks still admit revision 1.

**Test.** `TestBugNoRosterCanRetireTheFirstPrograms`. Tests that named a revision too old or too new now count from the roster's and the program's own.

**Cost.** A home request shows the council which of the two its client is.
