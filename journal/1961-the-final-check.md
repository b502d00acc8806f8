# 1961: the final check of these fixes

It is **incomplete**. Its parts shared one machine, whose host took up to 12 of 32 cores, and they ran at several commits. The [list of promises](../docs/promise-list.md) has the verdicts.

| check | commit | result |
|---|---|---|
| The 123 scripts that showed the bugs of ec0de8b0 | c2cd3c86 | 119 passed. The long one of 1203 was stopped unfinished, with no entry stuck after 37,000 vouchers. Three still show: 1237, 1292 and 1309 |
| An independent model's record of requests: 18,792, with 2,930 identities and 140 faults | c2cd3c86 | No breach |
| Upgrades from ec0de8b0 and 2c2c532b with users online, in three orders | c2cd3c86 | All six passed. In an earlier, starved run, an old portal's drain took over 100 s |
| The audit's 83 schedules, without the soak | bb53a529 | Three failed: see below |
| The same | c2cd3c86 | Stopped, since it was starved. 15 passed, and four failed on requests that were not answered in time |
| Those four, and the schedules that take seven members | f358e259 | All 12 passed |
| Trials | fa366d84 | `hostile-relays` passed. `behind-nat` **failed**: one person kept a blocked relay for 63 s, on the lifeline after 9. Three were void |
| `wave`, in turn with ec0de8b0 | c2cd3c86 | See [1812](bugs/1812-what-the-fixes-cost-in-a-wave.md) |

**Not run:** the other hundred or so fixed trials, any valid random schedule, the broken builds that CI lacks, and the second client's scenarios beyond CI's eight.

## Scripts

Seven files were ported, and an independent model's reading found that all keep their trigger. All but one keep their judgement: that of 1345 restarts the portal as the unit would, so it shows only that the unit has its line.
At first three more did not pass because of a change for [1415](bugs/1415-unknown-lack-of-ipv6.md), and 462's did not set up in time. All four passed at fa366d84, which undid that change.

## The audit's failures

- `TestAuditSiblings/unheard-and-apart` is bug [1960](bugs/1960-opened-just-after-a-cut.md).
- `TestAuditFetchingAgain/portals-then-relays` is bug [2041](bugs/2041-no-council-and-two-lost-disks.md), in three runs of three.
- `TestAuditCrashes/seven` twice had a member that was not healthy within 40 s, with a load average of over 300. It passed its 16 rounds on three cores of its own. That does not prove that load was the cause.

## The void trials

`trapped`, `restore-last-seats` and seed 286160918 fell 1.5 to 14 s behind. All three broke P1 and `recovery`. In the second, nine people paid to leave sound relays, which is listed under bug 1403. The third broke P8 37 times; in the three that were read, the relay or the ordinary site had not finished its answer.

## Other independent tests, at bb53a529

All seven roles ran from the Debian package under systemd 252, in namespaces; the unit for `--tun` did not. The turn of an epoch, a week and a month, `web` behind nginx and Caddy, a lifeline behind a front, and port mapping broke no promise. Fifteen fuzz targets ran for 45 s each, and found nothing.
Those tests found bugs 2001 to 2003, 2021 to 2023 and 2061.

Two leads were not followed. When a portal's only relay changed its address on its home network, its people waited over two minutes, twice. A private link with a forged relay's address was dialled with no warning, once.
