# 1702: A brief refusal between two portals ends handovers

**Found by** an independent model's test of the fix for [1301](1301-one-reset-between-two-portals.md). It is open.

**How it showed.** After a handover, a firewall between two sound portals answered with resets for 1.5 s. A chat and a download were reset, in two runs of two. They survived if it dropped packets instead.

**Cause.** One refused dial counts as proof that the old portal's process has ended.

**Likely fix,** not yet tried: require refusals over the 5 s that a passing fault is given. Connections at a killed portal would then end that much later.

**Test.** `TestAConnectionOutlastsABriefRefusalBetweenItsPortals` is expected to fail.
