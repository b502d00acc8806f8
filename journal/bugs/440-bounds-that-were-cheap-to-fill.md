# 440 and 5561: bounds that were cheap to fill

**Found** by reading the code: see [1161](../1161-what-a-prober-and-a-survey-give-away.md) and [2280](../2280-a-name-that-no-scanner-has.md). A border that had seen a relay's name could make it hang up with 708 bytes, where Caddy does not. 5561 was found while mending that.

**Causes.**

- A request was charged for all that it might become, and for as long as its connection lasted.
- The charge was made in the site's handler. The library answers 400 and 431 itself, so those requests were never charged, though it keeps each until its answer can be sent. **So a stranger with the name could use up a volunteer's memory (5561):** 30 connections made a relay hold 1,748 MiB.
- Handshakes slowed after 200 to 300. That saved little, since a hello with no name already costs the key exchange.

**Fix,** whole for 5561 and in part for 440. Each request is decoded before the library sees it, and cut down to the fields that can change the reply. It is charged from then until its answer's last frame has gone. The budget for handshakes is deleted: all strangers share the one processor that scanners had.
The library still makes every reply, in its own order. A test sends random sound and faulty frames to the library with and without the cutting, and compares the replies.

| probe, on loopback, against Caddy 2.11.2 | before | after |
|---|---|---|
| 25 requests that announce a trailer, 708 bytes | hung up | as Caddy |
| 250 pages on each of 24 connections | hung up | as Caddy |
| unread refusals of a megabyte each, on 2 and on 30 connections | held 350 and 1,748 MiB | held 3 and 18 MiB |
| 250 small refusals on each connection, with no window to send them | held 187 MiB at 100 connections | hangs up at 24 to 26 connections, after 88 to 96 KB, holding 62 to 68 MiB |

**Still open:** that last row. The library keeps a goroutine and 11 KB for each answer that it cannot send, and the prober pays 14 bytes. Caddy keeps as much, and has no bound.

| not built | why |
|---|---|
| Give the library one request at a time | Caddy answers requests that come together out of order, and sends nothing for one that is reset at once. One packet would show the difference |
| Do that only when memory is short | The prober makes it short, and then looks |
| Keep stalled streams outside the library | It needs flow control of our own, and a second device for a prober who stops reading its socket, which by arithmetic costs about as little. Together they would raise the price to about 1 MB, where unfinished requests fill the bound |
| Hang up on everyone, as a Caddy that ran out of memory would | The prober could then cut off the relay's people at will |

**Cost.** Strangers' requests are decoded twice. Clients use HTTP/1.1, and are untouched. A client whose hint is refused waits in the strangers' one queue, which is no longer shared by network.

**Tests.** `TestAWatcherWhoFillsTheBoundsFaresAsAtTheRealProgram`, three more cases of `TestStrangersHoldBoundedMemory`, and `TestShortenedRequestsAreAnsweredAsTheOriginalsAre`. `TestSoDoesOneWhoMakesBothHoldAHundredMegabytes` is marked.
