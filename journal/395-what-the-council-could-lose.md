# What the council could lose

**Result.** Little: about 150 lines of 9,590, net of the comments that were added, where 1,200 were hoped for. About 320 lines left `hopscotch` for packages that only
servers link (`server/puzzlecheck`, `proto/bls/blssign`). Nearly every mechanism that remains closes an attack that has a test, or is on the path of a wave.

## Cuts made

| cut | what it costs |
|---|---|
| Copies of registrations, portals' answers and four tables of times are one record for each relay, and one for each portal | nothing that is known |
| What waits for a member's report is a bounded queue, emptied into that report. It was three maps, kept until the state showed them | If a report is lost, its contents wait for the next Join, ping or renewal. A restore from a copy of that moment takes away a seat that had been used. A Join waits up to 0.25 s longer |
| Handlers that wait for one entry share one channel | If one gives up, the others submit the entry again |
| A node's candidacy is a hash in each attesting member's list, which keeps the newest 1,024 and is emptied each epoch | Attestations that straddle the end of an epoch do not add up, and the node asks again |
| States and keys for test networks are written by `varnia/genesis`, in the snapshot's format | That code must follow the format. Every test of the council fails if it does not |
| Seating's settings are checked by the model, which alone changes them | nothing |

Seating's behaviour is unchanged: `attacks/everything` at a tenth of its size, for 12 days, gives the same `report.json` as at 925627b.
`BenchmarkMove` at 333 a second, on three cores of a busy machine, had a p50 of 0.29 and 0.31 s before, and 0.30, 0.31, 0.32 and 0.41 s after; the p99 was 0.60 and 1.00 s, and
0.56 to 1.37 s. That shows no difference, and could not show a small one.

## CometBFT's block sync, weighed again

It would save about 85 lines. This time a slower recovery was an acceptable price ([240](240-cometbfts-own-node.md) did not allow one). `BenchmarkCatchUp`, one run each:

| delay between members, and blocks behind | our stream of blocks | CometBFT's block sync | its consensus gossip alone |
|---|---|---|---|
| 2 ms, 300 | 1.2 s | 5.7 s | not run |
| 20 ms, 300 | 1.3 s | 27 s | 26 s |
| 75 ms, 100 | 1.1 s | 10 s | 31 s |

(To repeat it, skip the call of `takeBlocks`, and for the middle column also keep the `BLOCKSYNC` reactor in `engine.open`.)

So both do catch up. They stay out for other reasons. The first two were read in the library, and not shown.
- Block sync queues up to 1,000 answers for a peer that does not read them, and a block can be 4 MB. That reopens the attack of `TestUnreadAnswersAreBounded`.
- It fetches every block a second time, even when consensus has it already, which a wave would pay for. `BenchmarkLatency` at 1,700 entries a second had a p50 of 0.74 and 0.66 s with it, and 0.60 and 0.66 without.
- Gossip alone gains only 3 blocks a second at 75 ms. A member can be 2,048 blocks behind the others, so it could be out for ten minutes, and a rolling restart would stall the council.

Its pool and its state sync lost to one hostile member, so they were not tried again.

## Not built

| cut | would save | why not |
|---|---|---|
| nodes renew a lease, and members ping nobody | 100 | A flood of Joins for two epochs would drop every honest node from the directories. Pings go outwards, and cannot be crowded out |
| CBOR for the state's snapshot | 70 | A second encoding to audit, without bounds on its lists, where equal bytes at every member are essential |
| `seating.Found` outside the package | 50 | It needs the package's own draws. Done otherwise it would change every modelled figure |
| the council follows a majority of wall clocks, with no time of its own | 35 | Every server's time would jump with them (`TestEpochsGoOnWithWrongClocks`) |
| the puzzle checker forgets the right parts of wrong solutions | 30 | One search would buy eight large hashes ([139](139-every-hash-costs-a-search.md)) |
| a bad part of a beacon is ignored, and not remembered | 25 | One member could have 16 pairings checked in each block (`TestFalseSharesChangeNothing`) |
| `control.Enroller` as a plain signed request | 25 | It would be the only request of a portal's that one member can replay to another |
| the pool does not remember decided entries | 17 | Late copies would be verified and decided twice, most of all in a crowd |
