# 4308: A restart dropped settings that came through a pipe (with 4158)

**Found by** models that tested plain use, and as an operator.

**How it showed.** After "Restart now" with `--config <(...)`, the client called its relay past the person's proxy. Apart from that, `join` left a removed monitor its access if the file had two `monitor` lines.

**Cause.** The new process read the spent pipe as an empty file. `Config.Set` changed only a flag's last line, though some flags add theirs up.

**Fix.** A restart hands over the text that was read, in the environment, whatever file it came from. That is on no disk, and the new process removes it before it starts a browser. An empty pipe is an error, which covers a restart by 259a0610. `Set` removes a flag's other lines.

**Tests.** `TestARestartHasTheSettingsThatCameThroughAPipe`, `TestSettingAFlagLeavesItNoOtherValue`.

**Cost.** An edit of the file takes effect at the next real start, and not at an update. Consent to DNS that was given on the page is still asked for again.
