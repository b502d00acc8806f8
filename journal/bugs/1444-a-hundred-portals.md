# 1444: a hundred portals never settled

**Found** by one run on real processes, on three cores: see [1081](../1081-portals-share-and-drain.md). 44 lacked the council after a minute, and one reported a sound relay gone.

**Tried.** 100 portals, one member, one node and four relays ran as real processes on four cores, once. All were healthy 47 s after the first key was made. In the next 90 s none was found unwell, and none reported a relay gone.

On the fake clock, all the packets of six portals were then delayed by 2 s. In 12 runs of 20, a portal reported a sound relay gone within 80 s.

**Cause,** from a trace of nine runs. Every wrong verdict came from a portal that had no other relay to compare with, on the word of a sibling that had none either.
The council is then the only control. A round waits up to 22 s for that, but a relay has at most 8 s for a handshake, 12 s for a probe and 3.9 s for a sibling's look. With a round trip of 4 s the control passed, and the relay could not. So it was found shut, and given up.
A portal with a few relays can come to the same state, since those that seem faulty stop being controls.

**Fix.** The council stands in for the controls only if it is as prompt as they must be. They have 2 s for a handshake of two round trips, so it has 1 s for its one, or 1.5 s at a starved portal. Otherwise a portal without controls blames a relay only for a refusal, or on the word of a sibling that has controls. It tells a sibling that it is unsure.

Two other ways were rejected unbuilt. A longer time for the relay only moves the delay at which this happens. To count such a round as failed would have the portal say that it has stalled, and ignore refusals, whenever the council is slow.

**Cost.** If the council is over 1 s away, and neither the portal nor its witnesses have another relay, one that dies in silence is reported after 4 minutes. That bound also still gives up a sound relay if the portals stay this slow for so long.

**Tests.** `TestPortalsThatAreAllSlowReportNoSoundRelayGone` and `TestASlowStandbyIsNoWitness`. `TestASlowPortalBlamesNoRelayForItsOwnDelay` has one to eight relays and round trips of 0.5 to 10 s. Without the fix, 36 of its 100 cases fail.

**On real processes** it has not been shown. Four portals with four relays had every packet delayed by 2 s for two minutes, and reported none gone, in one run before the fix and one after. In the second, one relay had not attached again 30 s after the delay ended. That was not traced.

## Brought on again

Varnia ran 60 relays, four members and 30 people online on three cores of a busy machine, once for each row. Its portals reach everything through one proxy process.

| portals | cores used: portals; members; proxy and other parts | what followed |
|---|---|---|
| 40 | 1.2; 0.5; 0.3 | None lost the council, no relay was reported gone, and every promise held |
| 100 | 2.0; 0.4; 0.4, which is all that there was | In three minutes they lost the council 154 times, and never settled |

**So the failure to settle is a lack of processors.** An idle portal takes 3% of a core there, and by the first row a hundred need about five cores with their members and proxy. The kernel favours processes that do little, so the one portal whose trace was read had prompt timers. What starved was whatever all of them share. No deployment puts a hundred portals on one machine, and [2622](../2622-what-siblings-cost.md) has what they cost on their own.

In that run every relay was told that its portal could not reach it, and 58 were reported gone. The reports began 70 s after the portals had started, which is the time that a founding relay has to attach for the first time. Such a relay has no address on record, and nobody has been given it. The run was ended by hand, so the checker did not judge it.
It is not proved that the first run's one report had the cause above, which is fixed.
