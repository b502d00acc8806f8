# The credit that yamux forgets

**Problem.** Through real processes one download got 22 Mbit/s where plain TCP got 45, and 15.5 at 1% loss. [031](031-windows.md) had found the cause: go-yamux forgets half a window of credit each time that it doubles one. So the sender
stops for a round trip after every megabyte, on the trunk too. v5.1.0 is still the newest.

| option | |
|---|---|
| a fixed window of 2 MiB | not tried: a request would wait 110 s behind a download at 150 kbit/s |
| only a higher limit | not tried: the sender still stops, and each doubling also loses up to one read's worth. Once those pass 128 KiB, the stream hangs |
| our own copy of yamux | not tried: we would keep up a library for one line |
| **send what was forgotten with the last growth** | below |

**Choice.** Package `credit` lets a window double to its limit and then grow by one byte, and adds the forgotten credit to that update. Only a stream that is read at some 20 Mbit/s gets there at 190 ms, so slow lines are as before.
A client's limit is now 4 MiB, and a trunk's is still 2.

| Mbit/s, median of three; plain TCP got 44.4 to 44.8, and 42.2 to 43.1 | `tcp` | `udp` | `web`, nginx | `web`, Caddy |
|---|---|---|---|---|
| no loss, before | 22.7 | 21.9 | 22.5 | 22.6 |
| after | 37.5 | 36.7 | 36.6 | 37.7 |
| 1% each way, before | 15.6 | 15.5 | 15.5 | 15.5 |
| after | 33.2 | 24.2 (16.3 to 29.8) | 32.9 | 34.4 |

The load average was 45 to 90. A client may now hold 4 MiB for a fast stream whose reader stops, where it held about one.

**Still missed,** at 1% loss. The bare carriers get 40 or more.

**Wrong guess.** We took the session's own window for the limit, and doubled both it and the stream's (not committed). That was mostly worse: 34.8 and 33.6 Mbit/s on `tcp` and `udp`, and 27.6 and 28.5 at 1% loss. Probably a
stream was then seldom fast enough to reach the last growth, and so was never repaid. The same may be why `udp` varies so now. Repaying at every growth, which needs a record for each stream or a mended yamux, was not tried.
