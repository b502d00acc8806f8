# 1131: Late lookups on shaky lines, and bug 411

**Problem.** Each run of `shaky-lines` violated P1 once or twice. We traced every request in a copy where all lines get its spells: 2 s more of round trip, and a fifth of packets lost.

| wait | forced by the line? | change |
|---|---|---|
| The question about the time was cancelled after 4 s. Its silent connections were then dropped, and new ones took 4 to 10 s | no | It stays open until every gateway has had its try |
| A pass over the replicas was finished, though the council's time had come and another must follow | no | It is cut short |
| A connection that was dropped for silence is not used again, though it then answers: 5 s | no | none |
| The first lookup after a launch fetches the header and the shard, before it asks the replicas: 16 s | no | none. The wallet could keep both for an epoch |
| A routine lookup stays in the tunnel while each exchange takes under 10 s | no | none. That hides the client from gateways |
| Three connections are all silent for 11 s or more | yes | |

On the fake clock, a lookup on a line that has just slowed took over 30 s, and takes 18 s with the first change alone. With both, in one run each of that copy:

| | lookups | over 20 s | over 30 s |
|---|---|---|---|
| before, counted shortly before the run's end | 433 | 12 | 2 |
| after | 571 | 7 | 0 |

`shaky-lines` itself still had one violation in 2,363 lookups, of 32 s, from the third row and the last. What is left is bug 411.
