# 2003: a removed portal was restarted for ever

**Found by** an independent model's test of the operator's tools, on the package under systemd.

**How it showed.** A portal that an amendment had removed opened its ports again every 3 s.

**Cause.** It exited with status 1, which the unit takes for a crash.

**Fix.** It exits with 64, as for any configuration that a restart does not mend.

**Cost.** A portal that is added again must be started by its operator.

**Test.** `TestSystemdDoesNotRestartARemovedPortal`.
