# 4000: Witnesses on a slow line never caught up

**Found by** a model that tested the core.

**How it showed.** At 2 Mbit/s two witnesses were sent 45 MB each, saved nothing, and no newcomer got a home.

**Cause.** A parcel of 4 MB had to arrive within 9 or 15 s, and be written within 20. An abandoned one went on arriving, ahead of its repeat.

**Fix.** A call now waits while its answer is arriving, and the writer's deadline is for each 64 KiB. A dead member is still noticed by its silence. A deposit says which height the gateway last showed, so that a fetch which outlasts its deposit is not made twice: without that the gateway fetched the same last parcel for ever.

| 5 MB behind, on the fake clock | the line needs | parcels that shrink after a failure | waiting while it arrives |
|---|---|---|---|
| 2 Mbit/s, portal and gateway | 19.7 s | 38 s | 20 s |
| 200 kbit/s | 197 s | never: one block was too large | 205 and 208 s |

Shrinking was tried first, as the report advised. Starting from 1 MB it also cost a newcomer in a wave 0.2 to 0.3 s.

On real processes at 2 Mbit/s a newcomer was served after 60 s, and each witness was sent 15 MB (one run). The script that showed the bug fills blocks by arming, which now waits for the witnesses, so that run had this wait patched out.

**Cost.** One more system call for each 64 KiB of a large write. A line must give each connection 3.3 KB/s.

**Tests.** `TestAWitnessCatchesUpOnASlowLine`. See also [4800](../4800-whole-needs-a-proof.md).
