# 1303: Handovers between address families, and with 256 connections

**Found by** an independent model's test of the tunnel. It is fixed in part.

**Between families.** A portal dialled its peers and lifelines from its first egress, whatever their family, so no handover reached a portal of the other. It now chooses the egress by the address. `TestAPeerIsDialledFromTheEgressOfItsFamily` shows that, and the case that first showed it passes on real processes, in one run.

**With 256 open.** A client that comes back to a portal at which it has 256 connections gets no place for the handover's stream. Its connections at the other portal were reset at once. Since [1221](1221-a-timer-for-a-silent-portal.md) they wait for a place, but are still lost if none comes in two minutes. The case that first showed it passes, since it frees places in time.
A place is taken before the stream's target has been read, so handovers need places that are chosen by the target. That has not been tried. `TestAHandoverNeedsNoneOfItsSessionsPlaces` is expected to fail.
