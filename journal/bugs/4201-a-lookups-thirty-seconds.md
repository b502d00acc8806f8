# 4201, 4603, 4604, 4601, 4401: a lookup's 30 s

**Found by** models that tested 259a0610 on real processes: see [4600](4600-open-bugs-that-were-not-listed.md).

| bug | cause | fix | test |
|---|---|---|---|
| 4201 | Each step had 10 s of its own in the tunnel | A lookup that somebody waits for has one deadline, which each step is given. The tunnel has the first 10 s of it | `TestALookupsStepsShareTheTunnelsTime` |
| 4603 | Three rounds reached three gateways | If those bring no majority, and nobody is busy, the missing replicas are asked for through every gateway | `TestALookupFindsTheOneGatewayThatReachesAMajority` |
| 4604 | A node that lacked a directory backed off, whoever asked it | That reply hurries it, as other refusals did: three times at once, and then once a minute | `TestNodesThatHaveLongLackedADirectoryFetchItWhenTheyAreAsked` |
| 4601 | A node noted that it had caught up only once the council had set its clock | Five intact disks need no clock | `TestANodeThatCaughtUpWithoutTheCouncilKeepsThatOverARestart` |
| 4401 | The six lookups that were put off were probably one for each relay that had been killed: on the fake clock that happens, in the same words. In its last half second a lease may be neither returned nor left out | The lookup waits for that lease to end, 2 s at most, and asks again | `TestALookupIsNotPutOffAsADeadRelaysLeaseEnds` |
| part of 1403 | Nothing was withdrawn from nodes, and what was withdrawn from members still took a turn | A gateway withdraws a lookup when its batch ends, and that takes it out of the queue | `TestAStarvedNodeSpendsNoTurnOnLookupsThatAreOver`, `TestWhatNobodyAwaitsIsWithdrawnUnlessItMayBeAWrite` |

## Choices

- **The deadline ends nothing.** To refuse at 30 s would keep no promise, and a line that needs 40 s would never get a relay.
- **It does not simply end the tunnel's turn.** While the council is down a lookup waits long for sound reasons, and every connected client would then show its address. So after the 10 s each step still has what a sound tunnel needs. It goes to four gateways there, or one slow gateway could drive the client out.
- **No time is sent to nodes.** A batch has its deadline, and the gateway withdraws at that. A time in the frame would not count the wait in the socket, which is where a starved node's requests lie, and would not cover a client that has gone. It would also change the frames in the middle of an upgrade.
- **The refresh in the background asks no further gateways.** Nobody waits for it, and 400,000 clients make it.

The marked test of 1403 gave the queue no word that a caller had gone, so no design could pass it. Its successor has the same load, patience and demand, and withdraws as a gateway does.

## Measured

| | before | after |
|---|---|---|
| 4201's script: slowest of about 130 lookups (real processes, one run each; before is the finder's) | 36.6 s | 19.3 s |
| 4603's script, six turns (likewise) | over 30 s in 6 of 9 | 10 to 11 s |
| one gateway of 16 reaches a majority (fake clock) | over 70 s | 14 s at most |
| nodes are back after 50 minutes with no directory (fake clock) | over 60 s | 4.5 s |
| the restart of 4601 (fake clock) | over 100 s | 1.1 s |

A constant delay in the tunnel did not show 4201 on the fake clock: the worst was 21 s. So its test drives the scheduler alone.

**Cost.** With over three gateways, a lookup whose shard has no majority is refused 5 s later, and a client with no tunnel then shows its address to them all. A connected client turns to its two guards sooner: when a step takes over 2 s more than its servers may, late in a lookup. Both are open as bug 5603.

## Not fixed

- **411.** Its case needs a handshake of 10 s and three exchanges of 7 s. The shard follows from the header and the home's secret, so to ask for both at once would give the gateway that secret.
- **210** needs a second tunnel, through a lifeline to another operator's portal. That was not begun.
