# 2154: A renamed `standalone` folder does not start

**Found by** an independent model's test of the operator's tools, on real processes.

**How it showed.** A `standalone` folder that is renamed does not start.

**Cause,** by reading. Its configuration files hold absolute paths.

**Fix.** If a role's `network` or `operator-key` has the founded name, but is missing or lies in another `standalone` folder, the launcher gives it this folder's own. No file is rewritten. Relative paths in new files were rejected, since they would not mend folders that exist.

**Test.** `TestARenamedStandaloneStarts`.
