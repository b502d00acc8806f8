# 4562: Back to package http for HTTP/2

**Problem.** Gateways and lifelines served HTTP/2 with 590 lines of our own ([2652](2652-a-gateways-cost.md)). Those had four bugs in one round (2780, 2781, [4250](bugs/4250-long-headers-ended-a-shared-connection.md), and 4559, which kept only the last table size of a frame), and one frame told them from Go's (4386). Behind the shipped nginx files they gained nothing. A model that reviewed the design advised deleting them.

**Decision.** Two `http.Server`s, one for each version, take connections after our rationed TLS. The handshake's protocol chooses between them. A request is served in its handler's goroutine, so the `request` and `response` types and their callbacks are gone too.

Going back was not a revert. Package http keeps two things that no handler sees, and the server of bb53a529 bounded neither.

| what a stranger can make it keep | options | taken |
|---|---|---|
| A small reply that is never read. It is written after the handler returns, so 128 streams with a window of zero keep 128 goroutines on each of 16,384 connections | Flush every reply: a further frame and write each, and a scan sees it. `CloseNotify`: deprecated, and promises nothing after the handler. A short write deadline: no help if TCP itself is blocked | Leave one reply to package http since the connection was last idle, and flush the others inside a transfer, which can be evicted. Someone who asks one thing at a time sees exactly a usual server |
| Requests that it answers by itself, and up to 10,000 answers to pings | See below | Read a connection no faster than it is served: at most two requests that have not reached the handler, and 64 frames while one write waits |

We also thought of giving package http the `tls.Conn` itself, since intake counts the same bytes as the ration. But a request forgives all that has been read, and under load the reader can be 250 KB ahead of the handler. So the ration stays, and the server's `SETTINGS` follow the client's preface, as they did.

## Our first version was worse than what it replaced

It raised the limit on headers to 160 KB for bug 4250, and counted those that span frames. A model that tested it found six faults in 20 minutes, none of which our own server had. None was released.

| bug | what showed | why |
|---|---|---|
| 5030, 5031 | One control byte in a header, or a late trailer, ended a front's shared connection | Package http takes later frames of a stream that it has forgotten for errors of the connection. No setting helps |
| 5032 | 1.8 MB made a gateway hold 2.4 GiB | `OPTIONS *` and `te: x` reach no handler, and 39 bytes of HPACK became a cookie of 156 KB |
| 5033 | Five connections made it hold 2.8 GiB | The header `trailer` becomes a map |
| 5034 | An idle connection kept 450 KB | HPACK keeps the buffer of its longest string |
| 5037 | A peer that read nothing kept 800 KB | Answers to pings are queued |

So package http cannot safely serve a connection that strangers share. **A server now offers HTTP/2 only if the roster pins its key,** since then every connection is one client's own. A front gets HTTP/1.1, as it does from nginx, and headers are back at 8 KB. A request that declares trailers loses its connection. The hold on a front's refusals ([2652](2652-a-gateways-cost.md#overload)) had no use left, and is deleted.
A CDN that spoke HTTP/2 to a gateway now needs a connection for each request, or nginx between them.

The scripts for memory spoke HTTP/2 to a gateway behind a front, so they can no longer set up. We ran them against a pinned one, once each. It held 97 and 67 MiB for the two forms of 5032, 53 for 5033, and 124 for 5034. For 5037 it still held 915 MiB, with 3,400 peers that read nothing. The scripts of 5030, 5031 and 4250 had all 60 requests answered.

## Cost

`bench`, in turn, three runs each, on 32 virtual cores of AMD EPYC. These are of the first version; the pacing was not timed by itself. The host held the cores up for 0 to 107 s in a run, and more in the new code's, so its worst figures are partly noise.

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

- A flood of pings, settings or windows no longer ends its connection. That rule bounded little, since any junk request began its count again. The tests now hold that such a flood keeps no goroutine, and that a peer which reads nothing is not read from.
- A request that is evicted, too slow or too long gets 400 or 431, and not a reset. A stalled request ends its stream after a minute, and no longer its connection.
- A flood of resets runs at most 128 jobs, where it ran 512, and ends its connection after 5 s, not 2.
- A second reader found three tests looser in ways that hid 5037, and the fuzz test gone. It is back, and also has a peer that reads nothing. The scan has two more probes, for 4386 and 4559.
