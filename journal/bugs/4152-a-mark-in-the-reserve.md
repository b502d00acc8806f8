# 4152: a byte-order mark in `reserve` brought a blocked front back

**Found** by a model that tested the operator's tools.

**Cause.** The file was read as raw bytes, and a line that could not be read was taken for one that had been taken out.

**Fix.** It is read by `host.ReadText`, as the other files are. Whether a replacement is undone is now saved, and only a file that was read whole can undo one.

Our first idea was to apply every replacement while the file has a fault. That would publish again a domain that the operator had taken out earlier, perhaps because it had lapsed.

**Tests.** `TestAReserveThatIsSavedOtherwiseUndoesNothing`, `TestAFaultyReserveBringsNoDomainBackThatWasTakenOut`. The first case passes on real processes.
