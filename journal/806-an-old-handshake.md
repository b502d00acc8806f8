# 806: Bug 306, a watch vouches for a port that it no longer dials (open)

**How it shows.** One user complains of a `tcp` relay and leaves. 30 s later a firewall drops packets to its port for 5 s. In each of four runs, one to three of eight users paid to leave (D18).
An earlier, harmless outage does as well as that user. Nobody paid if the last complaint was 70 s old, on `udp`, or if the port reset connections. It is a race, seen on loopback with no added delay.

**Found by** a tester of the fixes of bugs [282](782-a-shut-port.md) and [285](785-relays-stay-with-a-cut-off-portal.md).

**Cause.** A watch lasts a minute after the last complaint, but dials the port only after a complaint. In between it goes on reporting the relay responsive, on the strength of its last handshake.
The next complaint starts a dial, which counts against the port only once it is late. Until then members answer Blocked from the report that they have.

**Tried.** Dialling once a second for the whole watch, and reporting no sign of life later than the last answered dial, so that Blocked needs a handshake after the client's failure. The test of this bug then passes.
But blocked users wait for the next dial, and three tests fail, among them `TestAnOpenPortDelaysNobody`. It was dropped.

**Left to try.** The same rule, with a dial at once after each complaint, or with the handshake's time in a field of its own, since members also judge silence by the last sign of life. Dialling for the whole watch would by itself only narrow the window.

**Tests.** `TestBugAWatchVouchesForAPortThatItNoLongerDials`. Its control is `TestAShutPortCostsNothingOnceTheLastWatchHasEnded`.
