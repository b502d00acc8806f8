# 3371: A bad line is no reason to drop TLS (bug 2442)

**The problem.** A client takes the [plain way](2281-a-second-way-to-the-same-relay.md) when its relay's address answers and TLS gets nowhere. One such dial shows the relay to a border that watches. But TCP's handshake has two packets and TLS's has many, so heavy loss looks the same. So does an outage behind a proxy that says "connected" before it has tried.

**The rule now.** Two dials whose answers took 750 ms apart show a loss, as does one that overtakes an older one. No answer then counts for 10 s. Behind a proxy, the plain way needs the council's word, and does not begin ahead of the verdict unless 10 s have passed. In both cases it is given 20 s before a payment.

All figures are from the client's simulated worlds, with round trips from 50 to 1,050 ms.

| worlds with a plain dial in ten minutes, of 100 | before | after |
|---|---|---|
| 20% of packets lost | 1 | 0 |
| 45% | 27 | 0 |
| 60% | 75 | 0 |
| an early proxy, and 45% | 13 | 0 |
| an early proxy, and an outage of 15 s | 76 | 0 |
| the same, of 60 s | 100 | 0 |

**It costs** those whose border does stop TLS, if their line is poor too. Any lifeline carries them meanwhile.

| seconds to a relay, median and 95th percentile; people who paid, of 400 | before | after |
|---|---|---|
| no loss | 7, 11; 0 | 7, 11; 0 |
| 3% | 8, 13; 1 | 8, 16; 1 |
| 10% | 10, 19; 6 | 12, 30; 0 |
| 20% | 16, 25; 0 | 30, 103; 0 |
| an early proxy, and 5% | 8, 17; 1 | 12, 35; 0 |
| no council, and 3% | 15, 19 | 16, 46 |
| no council, and 10% | 16, 21 | 33, 116 |
| no council, and 20% | 17, 26 | 86, 327 |

Behind an early proxy every address seems to answer, so a move from a relay that is simply blocked comes 20 s later. Behind any proxy, someone who can reach neither a gateway nor their relay by TLS now has no way in.

**A third cause** showed when `TestTroubleBeyondTheBorderBringsNoPlainDial` was given 500 worlds in place of 50. A relay that keeps stalling brought a plain dial in seven. It had become suspect, and then each dial that was between TCP and TLS looked as if no handshake had got through. Such a relay now gets no head start: none in 500. The test has 62 worlds, of which two had failed.

## Wrong guesses

- **Putting the plain way off wasted vouchers.** It then began only at the verdict, and had one dial's time. At 10% loss 25 people of 400 paid, at 20% 77, and behind a proxy 44. Hence the 20 s.
- Behind a proxy, counting only the relay's own word as an answer needed no new case, but left the plain way the same single chance.
- Keeping the head start behind a proxy left a plain dial in 4 worlds of 100, as the outage ended.

## Still open

- **A proxy that the client was not told of,** such as another VPN app or a satellite link's accelerator, and an outage of over 10 s. Until the line returns, that looks just like a border that stops TLS and every gateway, where only the plain way helps. `TestAnOutageBehindAnUnknownProxyBringsNoPlainDial` is marked.
- A line that drops only large packets looks like such a border too, and one that loses many can still be lucky for 20 s.
- One person in 400 pays at 3% loss, as before, when the plain way's one dial meets the first loss.

**Tests.** `TestALineThatLosesPacketsBringsNoPlainDial`, `TestAnOutageBehindAProxyThatAnswersEarlyBringsNoPlainDial`, `TestABorderThatStopsTLSIsPassedOnAPoorLineAndBehindAProxy`.
