# 5320: The way to a lifeline's first byte

**Problem.** In [the whole country](3341-the-country-again.md) 84% had traffic within 8 s, against 99%. `wave`'s p99 by any path was 3.5 to 3.7 s, against 3.

**Result.** One failed lifeline no longer puts its people past 8 s, and the first answer comes a round trip sooner. **`wave` still misses its 3 s,** and nothing large was found to cut in a phone's or a door's processor time.

## The way, traced

With a round trip of 150 ms the floor is about 1.5 s: 0.6 to notice, one trip in which the relay may answer, and four for TCP, the front's TLS, the portal's TLS and the question. A trace on the fake clock showed a fifth.

## Each change

The runs of the first two have six lifelines, each held to 0.04 of a core, so that their 35 to 45 people are about as much work as 4,300 are for four cores. One is paused. They were made in turn on four cores of a busy machine, with a new seed for each pair.

| change | any path, p99 in s: before | after |
|---|---|---|
| **Each pass has its own order of the lifelines.** Everyone went on to the next in the roster, so one that failed sent a second whole wave to its neighbour | 8.6, 8.9, 7.1; within 8 s 91%, 90%, 100% | 5.5, 5.9, 6.3; all |
| **The next is called after 2.5 s, and not 3.5, if the front has not shaken hands.** A busy one has answered or refused within 2 s, so [2872](2872-a-wave-at-the-doors.md)'s reason holds only after that | 5.9, 6.1, 5.9 | 4.7, 5.9, 5.0 |
| **The site's first bytes come with the first pull.** The answer to the resuming ping used that pull up, and when the ping was gone a new stream's `Window` did. Neither half gains without the other | 1.30 s and three requests, on the fake clock at 100 ms | 1.23 s and two |

The last gains a round trip less the time that the site takes. A client with over 2 KiB to repeat still pings, and gains nothing.

It was also timed on 32 quiet virtual cores, in turn with 8d042435, in a `wave` that was cut to 22 s. Only the third pair's host was quiet. The new order was in these runs too, but hardly anyone called twice.

| before; after | the host held the cores up, s | relays die: p50 | p99 | with the blocking wave 5 s later: p99 |
|---|---|---|---|---|
| 1 | 313; 180 | 2.5; 2.0 | 3.0; 2.4 | 5.6; 4.5 |
| 2 | 189; 38 | 2.7; 2.2 | 3.0; 2.6 | 5.2; 3.8 |
| 3 | 2; 3 | 2.1; 1.9 | 2.3; 2.2 | 3.52; 3.54 |

## Steering by strain is deleted

[3310](3310-a-slow-portal.md) measured no gain from it, and no new run was made. The trace shows why: the stream that a person waits for was opened at the old portal, and stays there wherever the call goes. The portal may have had its bytes, so they cannot be sent again elsewhere.
For the same reason a second call does not ask for another portal, which had been our first idea. So **the people of a starved portal still wait for it.** The last commit with the steering is 8d042435.

## Where the processors go

These are shares of the profiles of a fifteenth of the country, on rented machines, at 8d042435.

| | ms a person | the largest parts |
|---|---|---|
| a lifeline | 8.4; 2 to 3 in `bench` | package http and its sockets about 40%; TLS handshakes 13%; the pass 6%. Across those, first touches of memory are about a fifth |
| a gateway | 9.5 | much the same, over 13 requests |
| a phone | 45 | relays' dials and their hellos about 24%; BLS 13%; the machine's steps 11%; fronts' handshakes 7%. In the first 3 s of a small run those handshakes were 29% |

Each lifeline grew by 0.85 GB in that wave. A fresh virtual machine takes [5 s a GiB](1110-the-whole-country-at-last.md) to give memory, against 0.55 here for what it has had before. That fifth is read from the profile's leaves, and was not measured by itself.

| not built | the most that it could gain |
|---|---|
| Check a pass's signatures in one batch | 3% of a lifeline, for a second rule of what verifies |
| Join a reply's head and body in one write | 3% of a door, which a scan could then tell from Go's usual server |
| Fewer allocations of our own at the door | They are an eighth of its bytes, and about 2% of its time |
| Combine the home's key with small coefficients, and keep the council's key decoded | About 0.9 ms of BLS's 6.7, with arithmetic of our own, and all of it after the first byte |
| Spare uTLS's second, unused X25519 product | 0.1 ms a handshake, for a fork |

The rest of BLS is 1.5 ms to combine, 1.8 to verify and 3.3 to open in constant time, on one core. Opening a contact does not prove the key: a relay and a member who collude can make one that opens under a false key.

## What stands in the way

`wave`'s slowest are those who are blocked 5 s after the relays die, just as the first event's people reach their successors. Their fronts shake hands as promptly as anyone's. But the lifeline's first answer takes about 1 s, against 0.3 to 0.4 in the first event.

*Our wrong guess* was the disk, since a first answer waits up to 1 s for two syncs. So two more pairs timed the lifeline's own steps, with that limit as it is and at 50 ms. In all four runs, and in each second of the waves, the disk took 10 to 39 ms at the median, the pass under 140, and the portal 60 to 260.
The limit stays. The runs' p99s were 6.3 and 5.6 s with it, and 5.3 and 3.6 without, but that follows the host, which held the cores up for 681, 119, 333 and 6 s. The rest of the second is in the door's queue or in the phones, which were not told apart.

On rented machines a lifeline admitted 530 to 1,240 calls a second, on two to four cores. In a second fifteenth, with the new order and the saved round trip, two such had served nearly all of 7,846 people by 6.2 s. All 100 who took over 8 s were on one host of phones, which lost half of its time to its own host.
So **the people for each lifeline set the p99,** and 3 ms of processor time before each first byte is what remains to be cut.
