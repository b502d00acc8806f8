# 1190: Checking the last changes

The changes from 0a234918 on were checked independently, as were 8abc7466, 3faa11da, 45698f47 and b574002d.

## A lifeline waited for its disk (fixed)

[1151](1151-accounts-are-saved-ahead.md) put the disk in the way of every new call. Now a write is waited for only for a second, and none is while that one goes on.
On real processes, with the fault put into `fsync`, a download's relay and the council were killed. These are single runs.

| the disk | stood still, before | after |
|---|---|---|
| sound | 4.7 s | not run |
| hangs | 18.2 s | 4.1 s |
| takes 3 s for each `fsync` | 10.6 s, and 6 s in each megabyte | 4.6 s, and then under a second |
| is full | 3.2 s | 4.5 s, and once more for 4 s on busy cores |

The cost is that a crash on so slow a disk forgets what was not yet written, as every crash did before 1151.
A wave costs little: with 40,000 new passes in 10 s, in one process on two cores, the wait for the disk had a median of 20 ms and a p99 of 52 ms.

## Limit 175 holds only from Android 10, and on iOS

[1150](1150-the-last-of-the-wrong-answers.md) says itself that older Android would part its two runs. That part is bug 480. The rest of the argument holds, by reasoning alone.

## A blocked relay that keeps stalling (bug 481)

On real processes, a relay was stopped again and again, with 0.7 s between, and then blocked. These are single runs, with no lifeline.

| each stop | online again after | |
|---|---|---|
| none | 5.9 s | paid |
| 1.2 s | 26 s | paid |
| 3 s | **4 minutes 20 s** | a successor |

Before [1120](1120-slow-is-not-broken.md) the last was given up in about 30 s, blocked or not, by that entry's simulation. That was a wrong answer, so the change stays.
But this is no limit. The portal's handshakes pass between the stops and the client's never do, which a relay that is only slow would not cause. Evidence that adds up over several runs should fix it.

On the fake clock, a relay that only says each second that it is short was left in 9 s when blocked, and replaced in 12 s when dead. One that also answered nobody was replaced after 4 minutes 6 s, which is limit 44.

## A line that freezes early (bug 482)

The border in `e2e` dropped bursts whole, and so sometimes froze a connection before 13 KB. One run in 15 then paid. It now freezes at 16 KB, as its tests say.
But a real line may freeze sooner. On the fake clock, 12 KB cost two vouchers in two minutes, in five runs of five. That is not limit 162, which is for a line that no braid passes: here none is tried.

## What held

| change | what was tried |
|---|---|
| Blind calls | On the fake clock, STUN servers lost 40 to 80% of packets, or came back for 0.1 to 1 s after every 4 s. Nobody asked to move, in 18 runs. A client does ask if they are 2 s late for it alone, which is a fault of its path (limit 324) |
| 20 s to fail over behind NAT | An idle relay did so in six runs of six, with 5% loss and up to 600 ms more of round trip |
| The queue for `tls` handshakes | On the fake clock, hellos that all waited 1 to 7 s cost no voucher and no successor in 40 s |
| Replaced guards | A slow honest guard keeps its place. But nothing bounds replacements: with every gateway blocked, and busy or hidden in the tunnel, ten failed requests dialled four or five of seven, where they had dialled one or two. A portal or a censor could already force that |
| The doctor beneath the TUN, rosters in parts, a lifeline's crashes | Read, and their tests on real processes were run again |
| Connections that wait behind the TUN, the bound on slack, the open question about the time, the council's polls, a third on `tls` | Read only |

## Tests that changed

- **`TestAPortalsLostDiskListsNoReplacedRelay`** may wake its relay later: [960](960-notices-at-the-replicas.md) has a notice yield to its successor's lease. With notices switched off, the old disk's case failed in its one run. The empty disk's failed in one run of three, and in one of two before the change. So it is a weak test, and was before.
- **`TestAuditOverDNS`** had come to allow a lossy line six minutes. A miss of the minute is now reported as bug 443, and is no pass. Its one run since was cut off after 9 minutes, before it was judged. One block in it had taken 5 minutes 49 s.
- **`lost-carrier-small`** allows 10 s, and its 5 s are kept as the trial of bug 412.
- **`TestASmallCrowdIsSoonAskedBack`** lets three crowds of eight pass its old bounds. Those were wrong for one crowd: of 5,922, the worst had a hint of 4.18 s, against 4.
- The others are as strict, by reading.
