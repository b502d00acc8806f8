# 951: Which limits hold, and are the tests as strict?

An independent check of revision 3, mostly by reading. A limit needs two runs that look the same to every honest party and need different answers, in any design.
P1 to P8 and the order of the promises were taken as given. A bound or a threshold may be a choice, if every choice leaves such runs. But an argument fails if another design answers both runs rightly, even at a price.
That price may be a good reason to leave a bug open. It does not make it a limit.

## Verdicts

Of 27 bugs, 15 are limits, 3 are so in part, and 9 are not.

| bug | verdict | why, and what its test shows |
|---|---|---|
| 44 | limit | At any bound, a sound relay costs a voucher or a successor. The successor would be cheaper, and was not tried |
| 47, 281, 323, 324 | limit | The runs hold, and so do the tests' bounds |
| 49 | limit | For floods, and for a cap that many users spend. One user who spends it is 293 |
| 162 | limit | A censor can freeze the fronts too. The test stops before the third voucher |
| 88, 89, 127 | limit | P1 and P2 conflict. 89 needs no attacker, so P1 still has this exception under plain faults |
| 90, 317 | limit | One double spend for each rollback is tested |
| 100, 146 | limit | Now stated for shards of eight. The odd sizes go back to 86 and 101: [920](920-eight-replicas.md) names a design without them |
| 214 | limit | If a link can be revoked off the network. The harm has no bound in time: the test shows only that revoking again ends it |
| 200 | in part | A copy is a limit, on the same terms. Lost data is not, since Linux tells those runs apart |
| 24 | in part | Only if most of the shard's replicas lost the time too. Otherwise the second run needs a hostile majority of them, and then no design can keep P1. Today eight replicas that ran on all set their time back. The three days are a choice too |
| 109 | in part | Enough liars beat any design. But of four witnesses one is enough here, and with [three of four](931-a-quorum-of-witnesses.md) it would not be. The marked test shows only that overlap |
| 147, 148, 213 | not a limit | [921](921-what-eight-replicas-leave.md) itself names a design that parts the runs: save a revocation at the replicas first |
| 293 | not a limit | Shares by identity part the runs, unless the attacker pays for each identity. A [ration by address](946-who-may-spend-a-month.md) stops only one connection |
| 348 | not a limit | Neither run needs `ok`. "No relay has reached this portal" is true in both |
| 210, 322 | not a limit | Both rest on showing a client's address to few gateways. That is wise, but it is this design's rule, and P6 does not ask for it |
| 54, 78 | not a limit | They hold for a listener that is silent to strangers. P8 also allows one that looks like a web site, and that can issue a challenge |

Each of those that failed has a marked test again, but for 200 on other systems. That is listed as not yet examined, with the rest of 291 and the council's forgetting of revocations.

## 146 is wider

With three replicas down, two snapshots that leave no trace now give a wrong answer after 22 s. Before, the lookup was refused. No test that passed had that schedule, so every test of old disks still passes.
But the test of one snapshot was changed: it now leaves a sound holder in reach, where it left none. Its old point, that snapshots with no sound holder are refused, is given up.

That case looks the same as a plain restart of five, which P1 must answer. So it is a limit, and it was bought on purpose: a rare wrong answer in place of bug 100's refusal.
`TestTwoSnapshotsUndoAWithdrawalOnlyUntilAnotherHolderIsBack` now shows it, and that it ends within 10 s of another holder's return.

## Are the tests as strict?

Compared with daa44b84, 210 tests are gone or renamed. Their names were matched to the new ones, and the doubtful ones read. So were the changes to the others in the client, portal, council, node and `e2e`.
The new tests' fixtures and the patches of the broken builds were not read.

**As strict, or stricter.** `terms.toml` only gains trials. Varnia's checker and outsider's excuse fewer cases, though two liars and forced refusals are now `apart`, and no longer counted by bug.
Scenarios go from four of seven to five of eight. The clock's tests have more cases. Those of `sharedkey` and of seals lost cases that held only under deleted rules.

**Restored.**
- Ten tests of the wired portal under partitions, poor links and overload, and three cases of another. Only the pure machine was still tested for these. All pass unchanged.
- The client's simulation had gone from 500 seeds to 200.

**Not restored.**
- CI runs every test that it did, but fewer under the race detector. Besides those that [936](936-tiers-and-stages.md) names, it misses the portal's slow tests, which are nearly all that start a portal.
- `TestScriptHandshakesAtASlowRelay` floods at 300 a second, not 500. It was marked for 49, and now must pass.
- The users of a lost portal may wait 4 minutes, not one, as the design intends. `TestAuditALostPortalIsLeft` does not check that they have a lifeline meanwhile.
- Two tests of floods went with their mechanisms, and have no successor: one identity's questions at a member, and hostile relays' claims at a replica.
- The planted flaw of stale answers became a direct test. `TestARelayThatARestoreUnseatedIsLeftPromptly` no longer has a successor that is yet to be found.
