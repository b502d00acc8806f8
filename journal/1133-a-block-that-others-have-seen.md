# 1133: A block that others have seen, and bug 412

**Problem.** Someone who opens the app a minute after a block still [outwaits it](1020-every-block-is-outwaited.md) for 5 s. That took `flash-crowd`'s p99 from 4.9 s to nearly 8, and `lost-carrier-small` past its trial's 5 s. Could the block's age be borrowed?

| source | why not |
|---|---|
| The ledger shows that others have paid to leave this relay | They may have another provider. In `lost-carrier-small` the same relay goes on working for most people. For them a fault of 2 s would then cost a voucher, which is bug 324. A few Sybils could buy that state for a home |
| The same, counting only people of the same provider | No server may learn both a home and an address, and a claim of one's provider proves nothing |
| The portal signs that the relay has carried nobody for 5 s | That is true of any relay whose people are idle, and a hostile relay can arrange it |
| Both | A partial block of a quiet relay gives both |
| The wallet shows that the last launch failed too | That is sound if the two are seconds apart, but these people had no such launch |

Take two runs in which the same neighbours have left. In one this client is blocked too, and in the other its path fails for 4 s. Until then every party sees the same, so a design that pays sooner in the first wastes a voucher in the second.
Nothing was built. The lifeline serves these people from about 4 s.

So the trial's 5 s and limit 324 cannot both hold. That term stays, as the trial `lost-carrier-quickly`, marked as bug 412. `lost-carrier-small` keeps its other terms, which a mark would have excused, and guards a p99 of 10 s.

An independent model's review of the known bugs upheld this argument. So 412 is now listed as a limit, and the marked trial is gone. Nothing was fixed.
