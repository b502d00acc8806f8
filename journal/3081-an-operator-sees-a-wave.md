# 3081: An operator sees a wave

**Problem.** With 91 of 120 people cut off, `homes_waiting` was 0. It counts homes that lack a relay, and a blocked home has one. And `join` put the metrics on loopback, where the guide's Prometheus could not reach them.

## Who can count those who wait

| who | sees | misses |
|---|---|---|
| **a member** | every question and move, since each goes to all members | those who are solving a puzzle, who ask nothing |
| **a lifeline** | everyone that it carries, and since when | those whom it cannot: no pass, or a blocked front |
| a portal | sessions that lose their relay | whoever has just opened the app, and it learns of a block late |
| a gateway | requests | who makes them |
| the client, by a field in its question | its true wait | nothing, but it would tell members more about each person |

We took the first two, which miss different people, and show both. A member keeps 24 bytes of times for each identity that has asked in the last 10 s, or within its hint, in 64 parts so that a scrape holds up little. Counts are rounded up to 8, like all others, and have no label but the length of the wait.

**Wrong guess.** Counting every question as the start of a wait halved the mean: 13 people made 24 waits, since each also asked for the registration of the relay that they had just been given. A question that is answered with a relay at once is now no wait.

**What it does not show.** A wait ends when a relay is given, so someone who lands on a blocked relay has two. One that ends by itself is counted for up to 10 s longer.

## The bottleneck

The dashboard divides each server's processor time by its cores, and names the fullest role. Beside that are the requests that each role sheds. If neither is high, people wait for relays or puzzles.

## Scraping from another machine

| way | for | against |
|---|---|---|
| listen everywhere | nothing to set | shows any scanner what the machine is |
| Prometheus, or an agent, on every server | no open port | 17 more things to run, for the smallest full network |
| TLS with the servers' keys | private | nodes' keys are in no inventory, and it is a second use of keys that sign for the network |
| **only to addresses that the inventory lists** | one line, and `join` does the rest | plain HTTP: whoever is on the path can read the counts |

The metrics are made to be leaked, so we took the last. `hopscotchd monitor` writes the rest, under names of its own so that it overwrites no other configuration. The test of the example inventory runs a real Prometheus on another machine, and a stranger who is cut off.
