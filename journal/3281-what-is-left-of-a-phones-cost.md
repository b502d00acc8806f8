# 3281: What is left of a phone's cost, and a door's

**Problem.** A phone cost 53 ms a move in [the whole country](2962-all-of-surge.md), against a target of 15.

**Result: still missed.** On quiet cores it is 26 to 27 ms, where it was 31 to 45 ([3280](3280-late-gateways-were-asked-twice.md) has the runs). A gateway or a lifeline costs what it did for the same requests.

2962's figures for one person divide the work of 200,000 askers, the crowd included, by the 119,153 who were online. So its 1.67 calls to a lifeline are one each, and nothing was to be gained there.

## One mover, counted

With idle servers: 10 dials of relays, 3 pings, 2 questions, 1 move, 15 requests to a lifeline, 2 handshakes with fronts, 4 saves, and 2 BLS operations. No signature or pairing is repeated for the same bytes within a move.

## Each change

None was timed by itself: each is less than the drift between runs. Bytes are from heap profiles of the 14 s after a wave, for 195 people.
The old side fell behind under the profiler and repeated more, so they overstate the gain. In all it allocated 764 MB, and the new side 439.

| change | what it gained |
|---|---|
| **The wallet keeps the secret of a relay's contact.** It was kept only in memory | One pairing, about 2.8 ms, at each launch. A whole run made 1,026, and now 195: one for each move |
| Varnia's border reuses its large buffers, and copies no datagram that it drops | 106 MB, and now 27 |
| A step of the machine copies the spares and a relay's record less often. A hash and a save copy less | These and the hedges that are no longer sent are the rest |
| A group of owners needs no map or list | A lifeline's groups took 2.8 MB of 24, and now 1.6. Its time shows no change |

*The wrong guess* was that the first would save a pairing at every move. The country's profile has 1.7 for each, but an online phone has opened its contact already. The rest are presumably successors, and the crowd's launches.

## Doors, on quiet cores

fee3cec7 and these changes in turn. The people are played, and do not hedge.

| | before | after |
|---|---|---|
| `bench gateway -cores 2 -n 10000 -held 3s`: ms a person | 1.49, 1.33, 1.48 | 1.43, 1.49, 1.31 |
| its p99 in s, with a question held for 3 of them | 12.8, 10.1, 13.2 | 12.8, 12.9, 12.7 |
| `bench lifeline -cores 2 -n 4000`: ms a person | 3.1, 3.3, 3.3 | 3.0, 3.4, 2.8 |

Those 14 core-seconds are 7 s of two cores, so **10,000 people cannot move in 5 s.** Their 15,000 dials include 5,000 to 6,000 that are refused after 2 s.

| `bench gateway -cores 1`, after | peak a second | kept at twice that | at ten times |
|---|---|---|---|
| on kept connections | 9,570, 9,246, 9,311 | 83, 86, 93% | **35**, 96, 97% |
| handshakes | 2,209, 2,540, 2,351 | 93, 74, 84% | **48, 45, 53%** |

The 35% is unexplained. A lifeline with no CDN kept 69% at twice its peak and **57%** at ten times, in one run on a busy host.

## What stands in the way

Shares of the phones' profile in a fifteenth of the country, before these changes:

| share | what | why it stays |
|---|---|---|
| 19% | BLS | The opening must take constant time ([1458](bugs/1458-secrets-in-variable-time.md)). Checking its randomness with the quicker library would save 3%, and give that up |
| about 15% | dials, and the repeats of their QUIC | Their number is the evidence for paying. A silent TCP dial makes no keys, and silent UDP dials share their post-quantum ones |
| about 10% each | Go's scheduler; memory; Varnia's border; HTTP/2 | No part of any is over 3%. A client on the framer would change what a CDN sees |
| 10% | handshakes with fronts and portals | Their key shares are the disguise, and must be fresh |

A gateway's handshake is 0.4 ms, of which the two key exchanges are nearly half, and the certificate's signature a tenth. That is P-256 already, and a client checks a pinned key, not a chain. So only fewer handshakes help.
