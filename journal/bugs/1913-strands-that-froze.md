# 1913: Strands to a relay behind NAT froze

**Found by.** A rerun of the case of [1308](1308-calls-go-directly.md) on a loaded machine. It failed in two runs of three. In one, 840 KB of 1 MB came in 75 s, and a chat waited 32 s.

**Causes.** The line was made to log each packet of every flow that it froze. One frozen strand stalls a braid until it is dialled again, which takes about 4 s.

| what the log showed | fix |
|---|---|
| While a call was under way QUIC repeated its flight, and the hole then sent every copy again. Six copies took 9.6 KB of the 16 KB. Ordinary dials froze so within their handshakes, with a receipt, which counts towards a block | A strand, and any dial after the first, sends no flight until it has a hole |
| A strand drew the port that another had left 2 s before, and the line went on counting | A braid passes over its last 1,024 ports, on `udp` too |
| The first strands took up to 1.7 s, since on such a line each call needs a connection to a gateway to itself. The tunnel took that for a stall, and the next braid's strands carried 2,125 bytes, not 6,000 | An answer on such a braid is late after three times its dial's time, not one |

**Measured** on real processes, the old and the new side by side, six runs each. 1 MB took 22 to 39 s before, and 21 to 41 s after, which is no clear gain. A chat's longest wait was 10 to 17 s, and 9 to 15 s.
In traced runs, a braid that was under way stalled in 6 of 22 before, and in none of 12 with the first two fixes. The third has no test, and was not measured by itself.

**Cost.** Those dials wait for a call even if the relay's NAT lets anyone in, and for 3 s if no gateway answers. A braid behind NAT that really stalls is given up about a second later.

## Late answers

QUIC also repeats packets whose answers are only late, and a strand has no room for many. With the fixes above, twelve networks ran at once on four cores of a machine whose load reached 480. None had its megabyte in 75 s, though nobody paid.

**It was no mere wait.** The fake clock's line was made to freeze datagrams too, and the answers were delayed. One run each, of four minutes:

| round trip | before: vouchers, and the longest wait in the last two minutes | after |
|---|---|---|
| `udp`, 4 s to relays | **4**, and no page | 0, 17 s |
| `udp`, 4 s to everything | 0, and no page | 0, 26 s |
| `udp`, 2 s to relays | 0, 42 s | 0, 42 s |
| `punch`, 4 s to relays | **1**, and no page | 0, 121 s |
| `punch`, 2 s to everything | **1**, and no page | 0, 154 s |
| `tcp`, 4 s, as a control | 0, 11 s | |

Every handshake used up its 16 KB in repeats, so the relay looked blocked.

**Fix.** The library's first timeout is 200 ms until it has a sample, whatever its initial round trip is set to. So repeats are dropped beneath it, as in [1032](../1032-frugal-connections.md), but for longer. A listener repeats nothing until it hears the dialer again. A braid's first strand waits 5 s, since another dial covers its loss, and later strands wait twice as long as that one took. One dial in four waits 5 s too, or no connection would live to show that the line freezes. The fullest strand then carried 12.8 to 13.6 KB, at round trips of 1 to 4 s.

**What failed.** Allowing an answer on a `udp` braid three times its dial's time, as on `punch`, made 42 s into 33 and 17 s into 29, and was undone.

**Still open,** as a wait. Behind NAT each strand needs a call, and each call a new connection to a gateway. At a round trip of 2 s, pages take minutes. One call for several holes would shorten that.

## A third look

A trace of every strand and call found two bugs of their own, 5562 and 5563, which have [their own file](5562-calls-on-a-distant-line.md). With both mended a page takes 98 to 132 s, where it took 129 to 216 s with the first alone (eight runs each, on the fake clock).

Most of the rest is the strands' size. The first connection freezes with QUIC's repeats in flight, so it seems to have carried only 7 to 10 KB, and the braid then cuts every strand to 1,400 bytes, where 6,000 would fit. Always taking 6,000 gave 68 to 182 s in six runs. That is still over the minute, and would break lines that really allow less, so it was not kept.

**Tests.** `TestAFrugalDialSendsItsFlightOnce`, `TestAStrandPassesOverAPortThatAnotherHasJustHad`, `TestLateAnswersMakeNoStrandFreeze`, `TestLateAnswersOnAFrozenLineCostNoVoucher`. `TestADistantFrozenLineReachesARelayBehindNATWithinAMinute` is marked.
