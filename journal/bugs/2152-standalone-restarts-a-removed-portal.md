# 2152: `standalone` restarts a removed portal

**Found by** an independent model's test of the operator's tools, on real processes.

**How it showed.** `standalone` restarts a removed portal every 2 s.

**Cause,** by reading. The launcher ignores the exit code by which the portal asks to stay down.

**Fix.** A portal that exits so, and that the newest roster does not list, stays down, and "ready" no longer waits for it. The code alone would not do, since a mistake in a role's file gives the same. Such a role is still started again, so that mending the file is enough.

**Test.** `TestStandaloneLetsARemovedPortalRest`.
