# 2153: A lone member without data says that it is catching up

**Found by** an independent model's test of the operator's tools, on real processes.

**How it showed.** A lone member that has lost its data says at `/healthz` that it is catching up or cut off. Only its log says to restore it.

**Cause.** The ledger only logged that it had no snapshot and was offered none. Its status had no reason for that phase, so the member's health fell through to "not ready".

**Fix.** After the same 5 s the status gives the reason, for a council of any size, and takes it back when a fetch begins. `standalone` prints the command to run.

**Test.** `TestALoneMemberWithoutDataSaysToRestoreIt`.
