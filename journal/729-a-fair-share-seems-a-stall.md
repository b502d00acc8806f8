# 729: Bug 229, users of a relay at its cap on rate pay to leave it (open)

**How it showed.** Forty users downloaded through a sound relay with `--max-rate 1MB`, and 14 paid to move within 90 s. Of ten users of a `udp` relay with `100KB`, eight did. The released version does it too.

**Found by** a tester of the clients.

**Cause.** At a share of 10 kB/s one full frame takes 1.6 s, and a client hears nothing until it has all of it. That is longer than an answer may take, so it redials.
Either its handshakes queue at the relay, which then seems blocked, or each new connection stalls in the same way before it has carried enough, and the 40 s run out. The patience that false alarms teach is lost with each connection.

**Test.** `TestBugAFairShareOfARelaySeemsToBeAStall`, which is expected to fail. It shows the false stall, and not the payment.

**Tried.** A client allowed three times the last gap between large frames, up to 10 s. The test passed, and in one run on real processes, on a very busy machine, none of six users paid, though they still redialled.
It was not kept. The client cannot tell such a gap from a pause between two pages, so most people would notice a real block up to 10 s later. And it does nothing for uploads, or for the first gap.

**Left to try.** Frames whose size follows the rate at which they are acknowledged, at both ends. Or a mark on each frame that has more waiting behind it, so that only those gaps teach patience.
