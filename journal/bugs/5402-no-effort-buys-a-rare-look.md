# 5402: A censor could aim costly vouchers at a rare look

**Found by** a model that tried to break the fix of [5092](5092-sold-tls-again.md), which caused it. [Entry 5401](5401-two-costs-of-ruling-a-look-out.md#a-wrong-argument) has its probe: 38 of 128 rare relays, against 6.

**Cause.** A voucher of effort n could ask for one relay in n. Cheap vouchers share homes and soon spend their lane's credit, while each costly rung has credit of its own, and all of that could be aimed.

**Fix.** That part is undone. What is left after ruling a look out must be an eighth of the relays, at any effort. Otherwise the voucher stays unspent and the lifeline carries the person. The hint is the short one, so the client solves no harder puzzle in vain.

**Test.** `TestNoEffortAimsAVoucherAtARareLook`. `TestALookThatIsRuledOutIsNeverSold` now demands a refusal where it had demanded a rare relay, and the whole network's test that a second voucher buys one now demands that it is kept.

**Cost.** Behind a border that stops TLS, on a network with one relay in nine on `tcp`, people had one after two payments and 17 s. They now have the lifeline and the offer of the plain way after one. From the fifth minute they pay for chances of one in nine.

## Rules that would give a rare look

All were worked out on paper, and none was built. Each still lets a censor learn more rare relays for its work.

| rule | what the censor gains |
|---|---|
| A costly voucher may only join a rare home that chance has opened in a cheap lane | Refusals are free, so it watches for each such home, and wastes no voucher on one that it knows: all of them, where cheap vouchers of the same work find 63%. And a small network has one open home, so its people would get nothing |
| Opening a home on one relay in n takes n from the rung's credit | The most that can be seen is as by chance, but it takes an nth of the vouchers. The rung is shut to others as cheaply |
| Each voucher is drawn for once, and one in n may ask | The lucky ones still take the whole of the lane's credit, which is what bounds a flood |
| A draw that lands on a ruled-out look spends nothing | Drawing again is free, so that is asking |

## Why 5092 and 4365 stay open

A censor can say whatever an honest client says, and pay as much. So whatever gives a rare look to those who need it, sooner than chance does, gives it to the censor too. That leaves chance, whose misses are wasted vouchers, or waiting.
To wait for good would waste none. But two stopped relays in a row are also what a border shows that blocks addresses once they connect, and that person needs `tls` again. They would be trapped, so the wait ends with doubt.
The first voucher could wait too. It would then be spent all the same, 5 minutes later, and so would that of everyone in a wave behind such a border.

What would end it is relays that each offer two looks, so that none is rare. They have one, so that the weakest does not expose the other.
`TestBehindABorderThatStopsTLSNoVoucherBuysIt` is marked. An operator avoids all this by keeping an eighth of relays on other looks.
