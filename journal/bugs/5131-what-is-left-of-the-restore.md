# 5131 and 5360: a gateway from a copy counted too early; 5132; and 4053 (open)

**Found by** the model that wrote [the proof](../4800-whole-needs-a-proof.md), by reading. Another then showed it on the fake clock, and found 5360 beside it.

**How it showed.** Of three witnesses one was down, and a gateway had been put back from a copy that was 11 MB behind. The member restarted, gave it one parcel, and was lost. The restore said "Nothing is lost" with 17 blocks, and lacked a newcomer's home.
In 5360 the restarted member said `ok` without the only witness that had that home.

**Cause.** A portal says that its checkpoint is a copy, and a gateway did not. So the member took its word, and did not mark what it gave it as partial. The mark also depended on the height at which the member had opened its ledger, which is too low if it has lost its own disk, and caught up since.

**Fix.** A gateway says so too. A witness that may have forgotten is sent blocks up to the member's last, even if it is no keeper, and is partial until it has that.

**Cost.** Two bytes in an answer. After a restart, a gateway that was only moved stands in for no other witness until the next block.

**Tests.** `TestAGatewayFromACopyProvesNothingUntilItHasCaughtUp` and `TestAGatewayFromACopyStandsInForNoOtherWitness` fail without it.

**5132.** The trial `two-eras` had broken P1 and `recovery` in a run that was void on busy cores. That is the lack of processors, and no bug of the restore. Its servers and load take about 2 cores in calm.

| run | P1 broken | `recovery` broken | P2 to P7, `identities` | 1% of asks began late by |
|---|---|---|---|---|
| on 18 shared cores | 0 of 2,302 | 0 of 3,180 | held | under 1 s |
| on one shared core | 128 of 194 | 583 of 1,098 | held | 44 s |
| the same, with both restores taken out | 154 of 218 | 941 of 1,120 | held | 18 s |

Each was run once. In the second, every kind of violation of P1 was a lookup that got no answer or directory in 30 s, and they began before the first restore. Both starved runs also retired three sound relays, which is [bug 2963](2963-a-starved-client-has-no-evidence.md)'s kind. The first void run's history had not been kept.

**4053.** A witness sets aside 1 to 256 MiB, which it gives up when its disk is full. That buys time and no more, and the promise has been narrowed to say so.
