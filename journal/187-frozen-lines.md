# Frozen lines

**Problem.** Some networks let a connection carry 16 KB and then drop the rest. The client gave a relay up after three short-lived connections,
and so used one after another.

**Choice.** Two connections in a row that each deliver something, and are cut within 15 s, are a frozen line. The client says so, and resumes its
session on new connections. The relay itself may be doing it, or only this carrier may suffer, so it does try another: after 2 minutes,
16 more, and then two hours. Only a connection that delivers three times as much clears that.

**Does resuming get a page through?** Live, 30 people, 200 KB, 150 ms. A connection delivers 7 KB on `tcp` and 3 KB on `udp`; the rest goes on
handshakes and on a frame that never ends.

| | within 125 s | p50 | p99 | vouchers |
|---|---|---|---|---|
| wait for each connection as usual | 50% | 121 s | | 1 |
| **give it up at its first silence** | 100% | 44 s | 75 s | 0 |

**`frozen-lines.toml`**, ten minutes, once, at 99e9b2e, on a loaded machine. No violation, and all 2,485 asks got their page: the crowd's p50 was 68 s and
its p99 182 s. 3 sound relays of 800 were retired. But **four people came to know four relays, where three is the target**; 8 knew three, and 487 two. 368 asks
had taken a relay for blocked, which earned three moves at once. I did not find whether their handshakes froze, or were only slow: each resumption
also made a lookup, 114,000 in all. Now a relay that has frozen is not left any sooner for falling silent, and a streak with a freeze in it has two
quick moves. The full scenario was not run again; `frozen-lines-small` then spent no voucher.

**What a watcher sees.** While there is something to load, a new connection to one address every second or two, each filled to the limit: about 30
for that page on `tcp`, and 70 on `udp`. Waiting as usual makes as many, more slowly. Either way a censor that looks for it learns the relay's
address, and can block it for everyone. No rule was trained on this. Parallel connections would be quicker and plainer still, and were not tried.

**Wrong guesses.** A third of the connections seemed to deliver nothing, and 30 people spent 28 vouchers. I blamed the relay for joining
frames into one long record, and shortened its records (842daf9). The pattern stayed. The client had begun counting after the first frames
had arrived (684db0a). I also required the two cuts to be of like size. An upload that is acknowledged late broke that, and cost a voucher in
3 of 12 runs of a test (99e9b2e).

**Left.** A hostile relay that freezes its own connections now holds its users at a crawl for 2 minutes. That time starts again at each launch.
Fresh relays that are simply silent get three moves at once, since under attack that is ordinary bad luck, and then wait 2, 4 and up to 32 minutes.
