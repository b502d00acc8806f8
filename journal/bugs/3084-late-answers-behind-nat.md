# 3084: late answers from behind NAT can cost a voucher

`TestLateAnswersOnAFrozenLineCostNoVoucher/punch_4s` failed in the gate. It is no new fault: earlier gates had drawn worlds in which it passes.

| code | paid, of 40 unseeded worlds | the whole test failed, of 32 seeded |
|---|---|---|
| 3f07f41a | 5 | 3 |
| be33b358 | 6 | 4 |
| that, with the inquiry about a relay behind NAT begun as late as before | 5 | |

**Cause,** from a trace of the client's steps. Our first guess was that the first answer takes two of the late round trips. It takes one, but only the third dial can have it.
The first two repeat their flights every 0.2 s and more, and use up what a frozen line lets them carry before the answer comes. The third is frugal. To an open port it leaves at once, but behind NAT it left 3.8 s after the launch.
Its answer came 4.1 s after that, and the verdict had been due since 7.1 s.

The relay's own datagrams, by which it opens each hole, had been arriving all the while, each 2 s after its receipt.

| option | verdict |
|---|---|
| count that datagram as an answer | A block of only the outward direction passes it. Those people would then be judged as if the relay answered a little, which begins their 5 s again and needs a steady line |
| make the third dial at once, as to an open port | It costs gateways two more calls for each person in a wave, and the race returns when answers are 6 s late |
| **take its delay as a measure of the path** | Taken. Each dial is given twice that much longer |

The datagram and the receipt leave the relay together, so nothing changes where the datagram is on time, or never comes. It needs no proof of origin: a border that forges or delays it gains 10 s at most, once.

**Result.** Of 100 unseeded worlds none paid, and none decided to move. With only the last trial given longer none paid either, but 40 still decided to, minutes later, by the rule for a relay that answers a little. They were spared only because the council gave them no home.

**Left.** A delay of only the outward direction does not show, and is limit 324. Varnia cannot delay one path alone, so the case was not run on real processes.

**Tests.** The test lost its mark. `TestALateHoleIsWaitedForButHoldsNobody` holds both ends of the bound.
