# Windows: speed, the wait beside a download, and a relay's memory

**Problem.** A stream's receive window decides three things at once: how fast one download can go, how long another
stream's request waits behind it, and how much of it can pile up in the relay. There are two such windows, the session's
and the trunk's. As first built both grew to 2 MiB, and a relay with 100 downloads reached 67 MiB.

**Options** for the session's window, by `cd bench && go run . layers`; one run each, on a busy machine:

| window | a request beside a download, at 5 Mbit/s | one download, at 50 Mbit/s and 190 ms |
|---|---|---|
| grows as yamux likes, from 256 KiB to 2 MiB | 1.03 s | 22.8 Mbit/s |
| grows only while under twice rate times round trip (not committed) | 0.31 s | 9.6 Mbit/s |
| fixed at 512 KiB (commit 97297ec) | 0.77 s | 14.2 Mbit/s |

The second should have been the best of both. Printing its decisions showed a 512 KiB window delivering 256 KiB a round
trip. The cause is in go-yamux v5.1.0: when it doubles a window it forgets the credit that it was about to send, so
nearly half of a grown window is never used. That is also why the first option stops at 23 Mbit/s. With that mended
upstream, the second option deserves another try.

Fixed windows looked like the simple answer, and were shipped for a while. But through real processes on loopback they
gave 0.28 to 0.33 of TLS with smux (`go run . edge`, three runs), under the target. Enlarging either window alone did
nothing; both together gave 0.46 to 0.56.

**Choice.** The client's window grows again. The portal's stays at 256 KiB. A trunk's streams grow from one allowance of
2 MiB that they share, so that one download can be fast but a hundred cannot cost a hundred times that. Loopback is then
0.35 to 0.39, and the relay 54 to 58 MiB with 100 downloads at full speed.

**What is left.**
- The relay misses its 40 MiB in that case. yamux allows no window under 256 KiB, and 100 of those are 25 MiB.
- A hostile client can make a portal hold 64 MiB for each session, by uploading on all its 256 streams to a server of its
  own that does not read. The sum is now held to a budget, by ending the sessions that hold the most. They are charged
  bytes, not windows, since 1 GiB of windows is only 4,096 streams, or about a hundred browsers.

**Later.** [194](194-the-credit-that-yamux-forgets.md) gives a fast stream the forgotten credit.
