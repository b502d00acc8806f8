# What the border sees of a client

**The problem.** At 2c2c532b a client dialled a front within 2 ms of its relay at every start, and dialled the relay that it had left for a day. Both were known to help a censor, but nobody had measured by how much. The lifeline adds a third signal: a long flow to a front, just before a new relay.

**The model's censors.** Each sees a signal, and then learns the relay that the client connects to.

| strategy | the signal |
|---|---|
| `watch_starts` | a front is dialled at every ask: the first habit |
| `watch_front` | a front is dialled only when the relay has failed or changed |
| `watch_lifeline` | someone who had a relay waits over 3 s for one |
| `watch_former` | with `follow`, each ask in the day after a move is one more chance in twenty: the second habit |

A front has other visitors, so the first three follow only `front_share` of the signals. What a real censor's share would be is not known.

**The runs.** 200,000 people who ask every 8 hours, day or week (20%, 50%, 30%); 4,000 relays, of which 60% are replaced each day; 500 puzzles; a blocking wave each day from the fifth. Days 20 to 45, seeds 1 and 2.

| censor | share | relays known, mean % | people with a relay at the end, % |
|---|---|---|---|
| `harvest` alone | | 0.0, 0.0 | 97.5, 97.5 |
| `follow` | | 23.2, 22.4 | 83.1, 83.8 |
| `follow` and `watch_former` | | 33.7, 33.7 | 73.3, 73.0 |
| `watch_starts` | 0.1% | 9.1, 8.8 | 88.6, 88.0 |
| `watch_front` | 0.1% | 2.8, 2.7 | 94.2, 94.1 |
| `watch_lifeline` | 0.1% | 0.2, 0.1 | 96.7, 97.4 |
| `watch_starts` | 1% | 48.3, 47.7 | 64.7, 64.0 |
| `watch_front` | 1% | 26.5, 26.3 | 74.9, 74.1 |
| `watch_lifeline` | 1% | 1.6, 1.7 | 95.8, 96.0 |
| `watch_lifeline` | 5% | 4.1, 4.2 | 94.3, 94.1 |

**What follows.**

- Both habits are costly, and the client drops both. The figure for the former relay is an upper bound: the client dialled it only when the new one was late, which a censor can arrange but need not.
- Everyone who uses a lifeline has just dialled a gateway, so at an equal share it adds nothing. It matters only if it is much easier to recognise: at fifty times the gateways' share, it gives the censor half as much again as they do.
- The largest signal left is the visit to a gateway that follows ordinary churn. A censor that can follow one such visit in a hundred needs no puzzles. Nothing here addresses that.

**Not modelled.** People who stay connected. They are on the lifeline whenever their relay dies, where the model's people mostly find a successor already seated. So for them `watch_front` is the better guide.
