# 5682: a frame that crossed a request was taken for its answer

**Found by** the gate. `TestTrafficFlowsAgainWithinTwoSecondsOfABlock` failed on `udp` about once in 190 runs, with a page that took 2.2 to 2.4 s.

**Cause.** Any frame from the portal ended the client's wait for an answer. If one was on its way as a request left, such as the answer to a ping, and the relay was blocked just then, nothing was awaited until the next ping. That is 0.7 to 1.4 s later.

**Fix.** If bytes that were sent are still unacknowledged after a frame, the wait begins again at once.

| on the fake clock, with the block at each 10 ms of a page's cycle | before | after |
|---|---|---|
| pages that took over 2 s, of 110 | 7 | 0 |
| the slowest | 2.27 s | 1.57 s |

**Cost.** Nothing more is sent. The end of an upload is now watched as its middle is, with the same allowance for bytes ahead. That allowance is bug 4253, which stays.

**Test.** `TestAFrameThatCrossesARequestIsNoAnswerToIt` fails 20 times of 20 without the fix.
