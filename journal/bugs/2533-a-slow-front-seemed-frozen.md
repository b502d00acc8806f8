# 2533: Behind a CDN that refuses, a busy machine's people lose pages (open)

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

**Likely cause,** which was not traced. Held questions fill the gateway's 16 connections, so pings are refused. Each failure turns a client's controls to the lifeline, where they stay, and take the few connections from its pages.

**To try.** Turn to the lifeline only when no gateway can be reached, and not when one is busy.

**A second look** makes that cause unlikely. It was two copies on three busy cores again, and each run was cut off after about two minutes.

- As shipped, four runs each lost pages. In the two that ran longest, four and six people lost three in a row, while most had theirs within 10 s.
- With no control sent through the lifeline, both runs lost pages too: 4 and 6.
- Those who lost one said that they were on the lifeline, each time. So a few connections seem to stay up and carry no page. That is the thing to trace.
- The fix above would change little: a ping that fails always says that no gateway was reached, and d667d37d turned to the lifeline by nearly the same rule.
