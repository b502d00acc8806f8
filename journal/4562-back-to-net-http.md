# 4562: Back to package http for HTTP/2

**Problem.** Gateways and lifelines served HTTP/2 with 590 lines of our own ([2652](2652-a-gateways-cost.md)). Those had four bugs in one round (2780, 2781, [4250](bugs/4250-long-headers-ended-a-shared-connection.md), and 4559, which kept only the last table size of a frame), and one frame told them from Go's (4386). Behind the shipped nginx files they gained nothing. A model that reviewed the design advised deleting them.

**Decision.** Two `http.Server`s, one for each version, take connections after our rationed TLS. The handshake's protocol chooses between them. A request is served in its handler's goroutine, so the `request` and `response` types and their callbacks are gone too.

Going back was not a revert. Package http keeps two things that no handler sees, and the server of bb53a529 bounded neither.

| what a stranger can make it keep | options | taken |
|---|---|---|
| A small reply that is never read. It is written after the handler returns, so 128 streams with a window of zero keep 128 goroutines on each of 16,384 connections | Flush every reply: a further frame and write each, and a scan sees it. `CloseNotify`: deprecated, and promises nothing after the handler. A short write deadline: no help if TCP itself is blocked | Leave one reply to package http since the connection was last idle, and flush the others inside a transfer, which can be evicted. Someone who asks one thing at a time sees exactly a usual server |
| Headers that never end. Bug 4250 needs a limit of 160 KB, and one byte can stand for a field of 40. By arithmetic 16,384 connections then hold 3 GB, for 64 MB sent | A limit of 32 KB: leaves 4250 open behind Cloudflare. Accept it: a gateway has 2 GiB | Follow the frames' lengths, and count headers that span frames as a transfer of 256 KB |

We also thought of giving package http the `tls.Conn` itself, since intake counts the same bytes as the ration. But a request forgives all that has been read, and under load the reader can be 250 KB ahead of the handler. So the ration stays, and the server's `SETTINGS` follow the client's preface, as they did.

## Cost

`bench`, in turn, three runs each, on 32 virtual cores of AMD EPYC. The host held the cores up for 0 to 107 s in a run, and more in the new code's, so its worst figures are partly noise.

| | 259a0610 | package http |
|---|---|---|
| `gateway -cores 2 -n 10000 -held 3s`: ms a person | 2.0, 1.4, 1.6 | 2.0, 2.4, 2.4 |
| its p99, s | 13.5, 12.6, 13.0 | 14.2, 17.6, 17.5 |
| its MiB | 942 to 1,004 | 1,218 to 1,282 |
| `lifeline -cores 2 -n 4000`: ms a person | 3.5, 3.3, 3.1 | 4.0, 4.3, 4.0 |
| its MiB | 506 to 550 | 797 to 801 |
| the same with `-cdn 16`: ms a person | 3.2, 2.6, 2.8 | 3.4, 4.7, 3.9 |
| its p99 for a page, s | 2.4, 0.5, 0.6 | 1.1, 6.3, 4.4 |

So a server that speaks HTTP/2 itself needs a fifth to a half more processor time at the median, and a quarter to three fifths more memory. Behind nginx nothing changes but the goroutine in which a job runs, which was not timed.

## Tests that changed

- A flood of pings, settings or windows no longer ends its connection. That rule bounded little, since any junk request began its count again. The test now holds that such a flood keeps no goroutine, and that the next client is served.
- A request that is evicted, too slow or too long gets 400 or 431, and not a reset. A stalled request ends its stream after a minute, and no longer its connection.
- A flood of resets runs at most 128 jobs, where it ran 512.
- The fuzz test went with the code that it fuzzed. The scan has two more probes, for 4386 and 4559.
