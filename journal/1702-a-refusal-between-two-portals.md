# 1702: A brief refusal between two portals ends handovers

**Found by** an independent model's test of the fix for [1301](1301-one-reset-between-two-portals.md). It is fixed in part.

**How it showed.** After a handover, a firewall between two sound portals answered with resets for 1.5 s. A chat and a download were reset, in two runs of two. They survived if it dropped packets instead.

**Cause.** One refused dial counted as proof that the old portal's process had ended.

**Fix.** The new portal says "refused" only once every dial has been, for the 5 s that a passing fault is given. Meanwhile it holds the client's request and dials on, so older clients gain too.

**Cost.** Connections at a killed portal end up to 5 s later, unless it restarts sooner.

**Still open.** A longer refusal looks just like a killed portal. Waiting it out would leave every connection at a killed portal hanging for two minutes, which `TestAConnectionEndsAtOnceIfItsPortalIsKnownToBeGone` forbids. The way in which the link ended is no proof either: a killed process with unread bytes sends a reset, as a firewall does.

**Tests.** `TestAConnectionOutlastsABriefRefusalBetweenItsPortals`. `TestAConnectionOutlastsALongRefusalBetweenItsPortals` is expected to fail.
