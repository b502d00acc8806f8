# 2533: Behind a CDN that refuses, a busy machine's people lost pages

**How it shows.** `go test ./e2e -run WaveBehindACDN/Varnish` passes by itself, in 3.8 s. With two copies on three cores, one run each:

| build | the slowest first page | pages lost |
|---|---|---|
| d667d37d | 8.5 s, and 18 s for a later one | none |
| now | 64 s | 78 |
| without the credit for unseen connections | 17 s, and 63 s for the next | 15 |
| without that, and with acknowledgements in pushes of their own | 62 s | 42 |
| with the lifeline after 3 s, and calls in the common queue | 56 s | 22 |
| **with no control sent through the lifeline** | 4.9 s, and 6 s for the next | 2, perhaps as the run was cut short |

Behind HAProxy, which queues, the slowest took 5 s under the same load.

**The first guess,** which was wrong. Held questions fill the gateway's 16 connections, so pings are refused. Each failure turns a client's controls to the lifeline, where they stay, and take the few connections from its pages.

**Its fix** would have been to turn to the lifeline only when no gateway can be reached, and not when one is busy.

**A second look** makes that cause unlikely. It was two copies on three busy cores again, and each run was cut off after about two minutes.

- As shipped, four runs each lost pages. In the two that ran longest, four and six people lost three in a row, while most had theirs within 10 s.
- With no control sent through the lifeline, both runs lost pages too: 4 and 6.
- Those who lost one said that they were on the lifeline, each time. So a few connections seem to stay up and carry no page. That is the thing to trace.
- The fix above would change little: a ping that fails always says that no gateway was reached, and d667d37d turned to the lifeline by nearly the same rule.

## The cause

A log of each request showed it at once. The pushes of those who lost pages waited 15 s for a *handshake*, while their pulls were answered on the connection that they had.

1. The test's people all solve puzzles, beside the one process of nginx. Even a refusal takes half a second, and the tunnel is late.
2. A lifeline's connection has by then carried 13 to 24 KB, which is where a line that freezes would stop it. So the client concluded that its line freezes, for five minutes.
3. It then sends one request at a time on each connection, and opens another every 9 KB. Handshakes are what a starved front does slowest, and these starved it further.

We did not trace why d667d37d escaped. It may have made fewer moves in that time, and so fewer puzzles.

## The fix

- **A silence counts only while it lasts.** A frozen connection never brings another byte, so the first byte withdraws the verdict.
- A request that waits for a dial because of that verdict takes the old connection as soon as it is free.
- Likewise a gateway's connection that was silent is used again once it has answered, unless there is another way to try. Its 2 s grow with the client's own lateness.

Two copies on three cores lost 20 pages before, and the slowest took 63 s. In two such trials after, none was lost. The slowest of each copy took 6.7, 4.5, 7.8 and 13.4 s, so **one copy of four still missed the 8 s.** By itself the test takes 2.5 s.

| tried | result |
|---|---|
| Let every waiting request take a connection that comes free | `TestAFirstLookupIsInTimeOnAVeryBadLine` took 32 s, in 94 runs of 100, over HTTP/1.1. So only those do that wait because of the verdict |
| Keep a silent connection although there is another way | Withdrawn on reading: a front that passes nothing on still acknowledges HTTP/2's pings, and would have kept the client for good |

**Tests.** `TestAConnectionThatWasOnlySlowIsNotTakenForFrozen`. `TestASilentConnectionIsNotUsedAgainUntilItHasAnswered` replaces `TestASilentConnectionIsNotUsedAgain`, whose server was not silent: it held one request, and answered pings.
